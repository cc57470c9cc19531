# Tasks share a batch

This page describes [9d16dd4c](README.md), which was never released.

## The problem

A small policy took 5 ms for one row and 18 ms for 32, so nine times as many rows fit in a second if they come together. But each Python task had a process to itself.
A guided search therefore needed a socket server of its own, which allback neither started, found, restarted nor showed. On Ray that is an actor of 14 lines.

## The options

| | why not |
|---|---|
| The user packs rows into one task | It suits a beam search. In a best-first search, rows come from many tasks and jobs. |
| A batch is one run, which finishes many tasks | Credit, marks, escrows, loans, limits and rechecks are all kept for each run. Every one would need a second case. |
| The worker picks a batch from its queue | It cannot: all shipped tasks have one kind, and only their code knows that they want a batch. |
| Many slots, with a lock around the model | Each costs its job a slot, and other tasks would take them all. |
| **Each task is a run, and all but one give up their slots** | Chosen. It costs a sleeping thread for each task. |

None but the last was built. A task starts as any other, hands in its context and frees its slot, so that the next can start. The batch runs in the slot of the run that fills it, or
else in the next free one. No message or stored format has changed. Python's first task of each type is given to a process as usual, which answers that it wants a batch.

## Blame

An error, a crash or a delay of the shared call says nothing about any one task. So all run again without blame, and a task that has been hindered joins no batch.
Halving would take fewer runs, but needs a history that travels with each task. One bad task among 32 thus costs 32 single passes, once.

The same goes for time limits. At first sight each run can keep its own. But if one task hangs, all pass their limits, and 31 sound tasks would be replaced.

A cancelled task may be the one that hangs. A Python batch gets twice as long as the longest before it, within 2 to 20 s, before its process is killed.

The job of the run that has the slot pays for the whole batch. That is fair only on average.

## What one task can do to the others

Both of these gave a wrong `done` in a test.

- **A mapping is checked when the run that made it ends.** A batch reads one task's mapping for all, and another task could end first and count with changed bytes. So a batch has every run check all mappings, as `kept` does.
- **A cancelled task should return.** A Python function that did so for one task, with None, finished the others with their work undone. We first failed the batch if the function had seen a cancellation,
  and [missed a suspension](batch-finished-what-it-had-left.md). Now it must give an outcome for each task, as Rust's always had to.

## Filling batches

A worker asks its bank for as many tasks as its slots finish in a short while, which for a slow model is few. So for 10 s after a batch, it asks for one more batch for each that runs.
Without that, 256 tasks at 0.5 s a pass took 8, 14 and 18 passes, and with it 8 each time.

One Python slot in a pool, with `batch=32` and a model that sleeps. These are three runs each of the dev profile, on four cores of a machine with a load of about 75.

| | passes, at best | with a lull of 5 ms | now |
|---|---|---|---|
| 960 tasks, 100 ms a pass | 30 | 30 to 32 | 30 |
| 3,200 tasks, 18 ms a pass | 100 | 104 to 106 | 100 to 101 |

The second is 650 to 1,020 tasks a second, where the model alone would allow 1,780. Without batches, at 5 ms a task, it is 150. The model idles while the next 32 threads join, one after the other.
To gather the next batch during a pass would need a second slot. No optimised build was timed.

**A wrong guess:** that a batch is complete once no task has joined for 5 ms. Tasks join one at a time, each on a thread that must first get a core. On a machine with a load of 60,
that once made 38 passes of 960 tasks. Now the batch waits for as long as a task is about to start, and claims a slot only when one has gone to a task that does not join.
