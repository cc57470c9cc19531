# Python beside Ray

This page describes [9d16dd4c](README.md), which was never released.

## The problem

A tree of empty Python tasks once did 1.5 million a second on 16 cores, when tasks ran inside the worker. In [a process of their own](../jobs-process.md) they did 340,000, and a keyed hop took 3.0 ms where Rust's takes 0.13.
The aims were 1 million and 0.5 ms. **Neither was met.** The page of earlier figures has the figures, and this page what is known of the causes.

## Running Ray at all

With its usage statistics off, Ray 2.61 still gathers them, and asks three clouds' metadata addresses which it runs on. It does not if `~/ray_bootstrap_config.yaml` exists.
That rests on one release's source, so `compare/run` also gives each run a network with only loopback. Its PID namespace replaced our own hunt for leftover processes.

## The tree

A profile of four workers on four cores of a crowded EPYC VM, in a build without LTO. CPython 3.11 was built without its optimizations, here and in every figure below. A task took about 40 µs of a core.

| | part |
|---|---|
| the interpreter, pickle, and the process's side of the link | 28% |
| the kernel under both sides, mostly two switches a task | 28% |
| the worker's thread, with no function above 0.6% | 24% |
| the banks and the workers' drivers: 180 commits a second, with 9% of the tasks | 19% |

One worker with spare cores took 13 µs a task, and on a single core 24 to 28. A million on 16 cores leaves 16 µs for all four rows.

| tried | outcome |
|---|---|
| The worker's thread moves to its process's core, after 16 waits in which a stranger ran on its own | **Dropped.** We guessed that pairs lie crosswise and yield to each other in vain. But a million tasks made 2.15 million switches with it and without, and took 35.6 to 36.3 s of CPU either way. The kernel already pairs them. |
| `MARK in arguments` becomes `find` | Kept. Before it looks for bytes, `in` tries them as a number, and so formats and drops a `TypeError`: twice a task. |
| A run does not ask the kernel about its copy again if the last did so within 100 µs | Kept. It spares two of four system calls. A use in that gap now voids the run, which is always allowed. |
| An idle process is boxed, and not copied from hand to hand | Kept. `memmove` was 2% of all. |

The three were worth a few percent by the profile, and were not timed alone. Together they are lost in the noise of a quiet machine:

| 16 cores, in turns | bb87b84a | 9f3a6899 |
|---|---|---|
| the tree, thousands a second | 351, 280, 331 | 295, 355, 317 |
| as a `Program`, which only the second keeps warm | 334, 295, 329 | 299, 528, 363 |
| a keyed hop, ms | 2.86, 3.18, 2.22 | 2.96, 2.23, 2.14 |
| as a `Program` | 2.78, 2.93, 2.11 | 2.39, 1.94, 2.26 |

We had also guessed that the 40 µs were the crowded machine's, and that a quiet one would give twice the rate. It gave 30 to 54 µs.
That is just above the 25 µs under which a task counts as tiny, so the worker probably runs no bursts. The one round of 528,000 may have fallen below it. Neither was checked.

So small savings will not do: the hand-over for each task must go. A burst inside the process would do that. Its tasks must be taken from it while one turns out long, and a crash must be charged to the right one,
so the runner has to lend it a stack that the driver can harvest. To let the process run ahead on a guess needs no such thing, but would run tasks twice without any fault. Neither was built.

## The hop

We guessed that it is the job's start. A job that takes its client's variables along loads a process for about 40 ms on each worker, and a line meets those one after another.
But on 16 cores a warm `Program` is hardly quicker. **The cause is the second bank,** which a local cluster has from 16 cores on: half of all keys then lie at the other one, and [those hops go through two logs](../local-loans.md).

| a warm hop, ms | one bank | two |
|---|---|---|
| 4 workers on four crowded cores | 0.38, 0.56 | |
| 16 workers on the same, in turns, at a load of 150 | 1.4, 1.0, 0.8 | 6.0, 4.6, 7.5 |

`ALLBACK_BANKS=1` avoids it, but one leader then logs every keyed task. That was not measured on 16 quiet cores, and the default stays.

## The guided search

De Bruijn's theorem of size 5, with 12 checkers and a policy server on three cores. Each cell is the median of five jobs after the first.

| | seconds | goals expanded |
|---|---|---|
| Ray, with the search in its driver | 0.55, 0.52, 0.58 | 179 to 235 |
| allback, as a `Program` | 1.12, 1.02, 1.06 | 451 to 640 |

We had blamed the cost of moving tasks. But a goal costs us 2.0 ms of the clock and Ray 2.7, and on a fixed tree of 127 goals we are ahead. **We expand nearly three times as many.**
Ray's driver has one queue, and drops a goal as soon as nobody wants it. Which of the two matters more is not known.

## What is left

- 100 tasks of 1 ms take 71 ms, and wait for [a fan-out in one step](warm-jobs.md#what-is-left).
- In the round with a crowded host, our job of one task took 18.6 ms and Ray's no longer than before. Ours waits for several syncs, which is the likely reason.
- One of three runs of [the service](../small-jobs.md) was cut off by its limit of 150 s. The other two cannot have been much shorter, so the limit was too tight, but a stall is not ruled out.
