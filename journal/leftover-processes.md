# Processes that tasks leave behind

**The problem.** Tasks start solvers. When a worker was killed, a Rust or Python task's solver ran on, with its core and its memory, beside the rerun of its own task. Three mechanisms each covered a part:
a pipe that signalled a prover's process group when it closed, a look every 100 ms for new groups among a prover's descendants, and a walk over parents before a restart.
None found a process whose parent had ended after a `setsid`, and a Rust task's children had no cover at all if the worker was killed.

| option | what it misses, or costs |
|---|---|
| A cgroup or a PID namespace for each worker | Both need rights that a Slurm user or a container often lacks. |
| A parent that stays behind as a subreaper, like an init | The id that the user knows is then not the worker's: SIGSTOP pauses nothing, and a SIGKILL hits the one that should clean up. |
| The signalling pipe, for every descendant | It must first see them, so those of the last 100 ms survive. With tasks of 43 ms that is nearly all of them. |
| A variable as a mark, found in `/proc/*/environ` | `env -i` and `subprocess.run(env=...)` drop it, and setting one is unsafe once there are threads. |
| **A resource limit as a mark** | Chosen. |

Linux ignores `RLIMIT_LOCKS`, but hands it down through everything, and `prlimit` reads it of any process of the same user. A worker sets its soft limit to a random number above 2^62, and gives each prover a
neighbouring one. To end them, we list `/proc`, kill what has the mark, and repeat until a pass finds nothing. So one function serves a prover over its limit, a restart and a worker's death, and the three old ones are gone.

What we had to get right:

- **A zombie keeps its mark,** so the passes would never end. A process that has been sent SIGKILL can fork no more, so we take its mark away.
- **Who sweeps after a SIGKILL.** A user's worker program has no other program of ours to execute, so the sweeper is forked, twice, and makes only system calls. It shares the pages that the worker had then.
- **How it knows.** The end of a pipe would live on in any child that a task forks without an `exec`. A POSIX lock is not inherited, and also ends at the `exec` of a restart.
- **`pkill -9 -f`** would kill a fork along with its worker, so it overwrites its command line.

Not covered: a process that changes its user or that limit, and a worker that a task starts, which takes a mark of its own. A pass costs one system call for each process on the machine.

## Orphans in a container

As process 1, a worker was given every orphan and reaped none: 418 zombies after 500 solvers that went over their limits. `waitpid(-1)` would take the exit status from under a task that waits for its own child.
But Linux gives orphans to a process's first thread, and tasks run on others. So only that thread's children are reaped, once they have been zombies for half a second, which spares those that the program itself waits for.
