# Python tasks run in a child process, and talk through shared memory

Python had two contexts. Installed tasks ran on the worker's own threads, at about 8 µs each. Shipped ones ran in a prover, at 75 to 225 µs, through 550 lines of Python that imitated
the first. Each had its own bugs: the threads [lacked what an import had set](bugs/installed-task-lost-its-context.md), a crash or an endless loop took the whole worker, and the prover
[let go of tables](bugs/shipped-task-never-let-go.md) too late or too early. A job needs processes of its own if it is to see its client's state, so the slow way had to become the only one, and fast.

## Where the time went

A [prover in C](numbered-lines.md) costs 21 µs, so most of it was Python: making lines, and a second thread that kept signals from tearing them. Of the rest, most is the kernel waking an idle core.
[`lab/handover`](../lab/handover/handover.c) passes tasks between two processes on four cores. Each has 5 µs of work:

| µs a task, with the waiting side | one pair | four pairs | two pairs and two long tasks | two pairs and four long tasks |
|---|---|---|---|---|
| reading a socket | 17.6 | 12.0 | 10.7 | 38.6 |
| asleep on a futex | 16.5 | 8.8 | 22.5 | 18.6 |
| spinning for 50 µs first | 5.6 | 11.2 | 11.1 | 11.8 |
| **yielding for 50 µs first** | 5.9 | 9.6 | 7.7 | 4,000 |

We had assumed that each hand-over must cost 15 µs, and so must be avoided. It costs under 1 µs if nobody sleeps.
To yield is best until every core has a long task: then it gives away a whole time slice. So a side whose yield took over 0.5 ms sleeps at once, for ten times as long.
To spin would waste its 50 µs whenever both sides are on one core, as under `--cores-per-worker 1`.

## The designs

Only the last was built.

| | it adds to a task | why not |
|---|---|---|
| A native worker in the job's process | nothing | Each process would have a lease, links and a cache, and a crash would be a fence. Slots and memory would have no one account. |
| Tasks sent ahead, answers in batches | a share of a wake | Tasks behind one that turns out long must be taken back, and a child of higher priority would wait behind them. Each `map` or `best` still wakes the worker. |
| Children run in the process, as a burst | nothing, in a plain tree | No gain with priorities, scopes, keys or a flat list. The rules of a burst would be written twice. |
| **One task at a time, through shared memory** | 1 µs with a spare core, and 4 to 5 without | |

With one task at a time nothing else changes. The worker's thread runs its usual bursts, priorities hold, no task is stuck in a process, and a crash belongs to the task that the process has taken out of the ring.
`spawn`, `emit` and counts do not wait. A burst in the process could still be added on top, to spare the two switches on a shared core.

- **The process's side is Rust.** No handler of a signal can run in the middle of a message. One that raises during a wait leaves its answer to be thrown away.
- **A reference is released when Python frees it.** A weak reference dies earlier, before `__del__`. The word lies in the ring, where the worker finds it within 25 ms though the task computes on.
- **A cancelled task may return by itself,** which keeps its process and caches. It gets as long as that process took to start, from 0.1 to 1 s: so at most half of the time is wasted.
- **A mapping outlasts its views by 0.1 s,** or each small task would fault the same pages in again.

## What it costs

[`bench/python_tasks.py`](../bench/python_tasks.py), in µs of a slot for each empty task. Medians of three, on four cores of a busy Xeon VM, with the banks on those too.
The build had the dev profile, and CPython 3.11 was built without its optimizations.

| | a tree | with priorities | a flat list | each maps a table |
|---|---|---|---|---|
| one worker, at first | 13.4 | 14.4 | 15.0 | 29 |
| with less Python around each task | 7.6 | 9.3 | 10.1 | 26 |
| a worker on each core, at first | 47 | 51 | 47 | 55 |
| with less Python | 16 | 26 | 25 | 46 |

A profile had given 9 µs to the interpreter and 3 to the worker. Pickling was the smaller part of the 9. The rest was a dozen calls of our own, each for a case that seldom arises: a scope, a table, poison, `ship=False`.
Each is now behind a test of one flag, and `spawn` passes five values to Rust in place of nested tuples.

So 10 µs is met where the worker's thread has a core beside the process. Without one each task costs two switches, and only a burst inside the process would spare those. A `map` still asks the worker each time.

## Threads of numerical libraries

OpenBLAS starts a thread for each core, in each slot's process. `OMP_NUM_THREADS` is now that process's share of the cores, which OpenMP, OpenBLAS and MKL all obey.
They read it once, so a task of several slots gets a process that was started for as many. On three cores, numpy now solves 873 small systems a second by default, and 882 with the variable set by hand.
