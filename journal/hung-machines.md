# A machine that hangs but keeps its lease

## The problem

A dead file system or device holds a task for ever, while the worker's own threads go on. [Slowness](standing.md#slow-machines) is judged only by runs that end, so such a job had no verdict unless its tasks had time limits.

A second run cannot race the first, so to move a run costs all its work so far. The question is which runs to move.

| evidence | why not |
|---|---|
| It takes far longer than is usual for its type | Times are heavy-tailed. The one hard goal of a search would start over, after hours. |
| It has used no processor time for minutes | So has a task that waits for a remote solver. It would send its query twice, and in Rust restart its worker. |
| A probe of the worker's own folders | The mount that hangs is mostly one that only tasks know. |
| **The kernel holds one of its threads, and the run is idle** | |

None of the first three was built.

## What was built

The thread that measures memory looks at each older run every 2 s. A thread is held if it is in an uninterruptible wait, stopped, frozen or waiting for FUSE, and has not run since the last look. The run is idle if all its threads have had under 2% of a core.
After 12 s, or half as long as it has worked, its task goes back to the bank with the blame on the worker. So it keeps away from there, and a worker on which that keeps happening is barred as sick.

The time doubles with each run in vain, so a task ends whose disk is only very slow. A pause of the whole worker counts for 4 s at most, and a hold for memory not at all.

## What is left

A wait for a socket or a lock, and a driver that spins, look exactly like work. Only a time limit ends those.
