# A shipped job's processes are forked from a warm parent

## The problem

A repeated Python job of one task took 190 to 250 ms, of which 20 were the client's. The rest was an interpreter that started twice, and imported the package each time.
On a crowded machine the outside check saw no task run for 7 to 11 s, which breaks P5: 32 slots started their interpreters together, so none was ready before all were.

## The options

Only the last was built.

| | why not |
|---|---|
| Keep a finished job's process for the next with the same digest | That job would find what the first has left, and not its variables as at `submit`. |
| Fork after the user's imports | Fastest, and it shares their memory. But all children draw the same numbers from numpy, share a connection that is in `__stays_behind__`, and lack a library's threads. [The trial of a forked image](python-state.md) met the first and the last. |
| Keep a loaded spare for each digest | It imports for a job that may never come, and is of no use after an edit or for a second slot. |
| **Fork before the user's imports** | Each process still pays for those. |

A parent has the client's hash secret, `-O` and `OMP_NUM_THREADS`, since those cannot be changed later. So it serves all of one client's jobs, also after an edit, and a new client needs a new one.
If a `sitecustomize` has started a thread or loaded a compiled package, the child starts anew.

The children are the parent's, which collects them when the worker asks. `CLONE_PARENT` would make them the worker's, but goes past the C library, whose main thread would keep the parent's id.
Children end with their parent, and no task is charged for that.

Forking does nothing for an import of seconds. So only as many of a program's processes import at once as the worker has cores, also under `--python`. A slot that waits takes any process that falls idle.
The limit is for each program, or one import that hangs would stop every job.

## What each gains

On four cores of a busy Xeon VM, with the dev profile.

| | before | after |
|---|---|---|
| the fork: `run` of one task, median of 21 from one client | 186 ms | 41 ms |
| the first of those | 262 ms | 285 ms |
| the limit: 32 slots, an import of 1 s of CPU, tasks of 3 s. The second task starts after | 6.8 s | 1.0 s |
| the last of the 32 | 8.0 s | 6.3 s |

The first row includes that the look at installed packages' variables moved to Rust. The goal of 30 ms is not met. That look was still 60% of a process's load.
It now takes no reference to what it passes over, which would copy the page: a process is ready after 1,720 page faults, and not 2,240.
We guessed that the audit hook was the rest, since Python calls it at each `id`. A filter in Rust took a `deepcopy` from 10.9 to 13.0 ms to 10.8 to 11.3, which is noise, and was dropped.

## A trap

The note by which poison fails a task is shared memory, so that a task's forked child counts too. It is made at the package's import, so all children of a parent would share it, and one job's poison would fail another's task. Each child makes its own.
