# One watch for a program's copy

## The problem

A shipped program's files had five guards, and the gaps between them gave wrong answers:

| guard | its gap |
|---|---|
| Only Python's copy was watched for deletions. | A prover whose files were deleted gave `done` with 4 of 40 problems. |
| Only Python's copy had [one path](one-path-for-a-copy.md). | A prover's path in a table led nowhere on the next worker. |
| Modes kept Python's files read-only. | `cp` passed them on, and a shell went on without the clause that it had appended. |
| After a [placeholder](placeholders.md) was used, each run had a spare copy. | A spare's path in compressed bytes led nowhere later. |
| At `submit`, only Python's own `open` was checked. | SQLite read a placeholder's zeros, and called a sound file corrupt. |

Each use was also charged to every run in the copy, so a `du` every 3 s failed a job of 4 s.

## The options

Workers also run without privileges, in containers and under Slurm, and one mechanism must serve them all. Only the last row was built. The others were ruled out by reading, or by the pages that they link to.

| option | why not |
|---|---|
| A read-only mount at one path | Containers and `up --tls` forbid mounts. `cp` would be cured, but a shell still goes on after a write that the mount refuses. |
| Landlock | It refuses silently too, needs Linux 5.13 with that module switched on, and keeps a task from its worker's tables in `/proc`. |
| seccomp's notices | They say who looks, and see `lstat`. But a signal interrupts a call that waits for the worker, and `test -f` takes that for "no". |
| Only links as placeholders, without inotify | In a study, a link noticed 7 of 8 ways to look for a folder, and `du` did not trip it. The eighth is `find`, which would then miss every folder that stays behind, and not only the outermost. Nothing would notice a deletion. |
| **Writable modes, and inotify on every folder** | |

## What was built

**Any change to what has travelled voids the machine's runs, and the common copy is made anew.** So does a new name in a Python program's copy, except `__pycache__`.
A child's write is no longer refused and then ignored: its task fails, and names the file. That removed the patches of `shutil`, and the capability that root's tasks gave up and took back.
`submit` has the same watch on the copy in which it imports.

**A use of a placeholder voids the runs and ends their processes, but the copy stays.** So there are no spare copies.

**A walk from outside was no use,** [until that hid a task's listing](writes-and-walks.md). `du` and a task's `find` make the same calls, but only `du` comes from above. So an empty folder, the porch, lies beside the files.
If the porch and every folder that is a placeholder are each listed once, without a pause of 0.5 s, nothing is voided. Any other pattern is a use, including a walk with one more listing.
A walk begins when the copy's own folder is listed, so earlier listings are no part of it.

**Blame comes from turns.** The kernel does not say who has looked, so a voided run is excused. If a task is voided again, excused tasks start one at a time on that machine, and a use during a turn is charged to its task.

| way to blame | why not |
|---|---|
| Spare copies | Their paths leak. |
| Spare copies only to find the guilty task | An innocent task would run twice more, and one that looks after a `flush` would never be found. |
| Charge every task after some excuses | Innocent tasks would be parked or replaced along with the guilty. |
| A turn that lasts until its run ends | One long task holds up a machine, and a `flush` that waits for its own children never ends. |
| **A turn of 2 s, which grows to twice a voided run's age when nobody was caught** | |

**A prover could at first still write in its folder.** [That has since been removed](provers-that-write.md). With one path, the provers of two workers with one slot each would overwrite each other's `query`.

| option | outcome |
|---|---|
| Forbid it | Stored jobs would fail. |
| Allow it | A wrong answer. |
| One worker of each machine runs it | Built first. A pause of that worker stopped the job, and a prover that overwrote a shipped file failed. |
| Every worker has its own copy from the start | No prover would have one path, and no edit from outside would be noticed. |
| **A worker gets its own copy once the common one is crowded or overwritten** | It costs each worker a run. A worker that is alone and only adds files keeps the one path. |

Such a worker still holds and watches the common copy. In a table that its prover puts, the name of its own copy is replaced by the common one's, which has the same length.
To refuse such a table would have failed every prover that saves a solver's log. A deletion is damage in any copy: a prover that makes the file anew, as SQLite does, would hide it.
Six programs (shell, Python and C provers, and a Python job) on three workers each got the right sum in all 48 runs, with kills, pauses, deletions, edits, two walks at once, `retry` and `resume`.

**Python's own calls are still refused a write,** so that ply or numba does without its cache. An audit hook does that, and the watch notices whatever gets past it.
A `deepcopy` took 2.0 times as long with a hook in Python, 1.7 times with a compiled function in `sys.addaudithook`, and 1.3 times with `PySys_AddAuditHook`, which we use. Wrappers of `open` would cost nothing, but miss whoever has kept the original.

## What it costs

- Each try of a guilty task voids its machine's other runs, uncharged. With spare copies only the first did. A task's tries can span 10 minutes.
- A job in which 13 tasks each open a placeholder until they are replaced took 93 s, in an unoptimised build on a busy machine. Their tries no longer overlap.
- A listing of a placeholder is reported 0.5 s late.
- A Python job fails if a child or compiled code tries to write beside the code and would have done without.
- Python's `open` with an `opener` and a relative path is refused a write even if the opener leads elsewhere.
- Provers ignore `--cache-dir`.

## Wrong guesses

- **That a copy in which two workers' provers had written could be made anew at once.** A sum of squares came to 677 instead of 650. The likely cause was a worker that had yet to notice, and started its prover in the new copy. Such a copy now keeps its name until each worker has ended its provers.
- **That closing a file which was open for writing is a change.** SQLite opens a database so even to read it. But a write to a mapping has no other event, so the file's time decides.
- **That a task's listing could hide only for microseconds.** A task listed every placeholder, and a walker that came up to 0.5 s later completed the set with the porch. A test failed in 14 of 32 runs on a machine on which something walked `/tmp`.
  It can still hide if it falls between a walker's arrival and that walker's first placeholder, and the task answers by then.
- **That turns made a test hang with one slot in each worker.** A task that only raises does the same. After four errors its next try waits for the other worker, whose task in that test waited for it to be parked.

## What is left

- **`find ../data` still passes over an outermost placeholder.** Take a folder whose names have not travelled. If it is a link, `lstat` of it leaves no trace. If it is a folder, a search for a name in it leaves none.
  It must be one or the other, so only a mount or a tracer sees both. More names would move that edge, and not remove it.
- **Links still need times of access in some tmpfs.** Following a link leaves no other trace. A disk keeps none while it is frozen for a snapshot, and a missed look is a wrong answer, so such a worker takes no task and says why.
- Writes through a mapping or a hard link went unnoticed, [until each file had a watch](writes-and-walks.md).
