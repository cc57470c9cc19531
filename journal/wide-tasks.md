# Tasks that need more than a slot

A worker of four slots ran four solvers of four threads each, and a user had no way to say otherwise. Two more things wanted the same: a task that was
stopped for [its memory](task-memory.md), and a [suspect](poison-tasks.md), which had a quarantine of its own on the worker and a placement of its own at the bank.
All three are now a task with *needs*, and the quarantine is gone.

## Where they wait

| | |
|---|---|
| Among the others, on any worker | The bank counts tasks, not slots. It would feed a worker with two slots left more wide tasks, to be shed again. A worker that is too small would get them for ever. |
| **At the bank, in a queue for each type and size** | A wide task pays a trip through the log, which is nothing beside its run. Tasks of types that only some workers know already waited apart, went to other banks, and were named by `status`. A size is one more part of that key. |

A small task pays one byte on the wire. The bank keeps the slots in a task's history, which most lack.

A worker gets only as many large tasks as can run together. Giving each one more in advance would hide the trip, but of four wide tasks on two banks, all would stay at the first.
There is one exception. Tasks of two slots replace each other one at a time, so one of four would never fit: it may get in line behind smaller ones.

## How a worker makes room

| | |
|---|---|
| Start whatever fits | Small tasks take each slot as it comes free, and the wide one never starts. |
| Start nothing until it fits, as the quarantine did | Beside a run of an hour, three slots idle for an hour. If that run waits for a child that it has flushed, for ever. |
| Fill the gap with tasks that will end in time, as Slurm does | Nobody knows how long a solver takes. |
| **Keep small tasks out for as long again as it has waited, then let them in until the runs that were in its way have ended** | Rounds double, so it starts within five times the longest run, in tests with runs of 1 s to an hour. Beside one run of 1,000 s, small tasks lose under 3 s. |

That still let an endless supply of long wide tasks leave one round of small ones between two. So after a wide run that had most of the slots, small tasks go first for as long as it took.
With tasks of 50 s and of 1 s, each kind then gets half.

## `--slots` as a true limit

A run that had its table's bytes went on without a slot after 1 s, in case it held a lock that the runs in the slots were waiting for. Ten provers ran on eight slots. A prover holds no lock
of the worker's, so now it waits. It may still hold a file's, so after 30 s its task is handed back, which kills it. The next run finds the table at hand.

## What failed

The worker took a task's slots from one field of its delivery, and its run from another. With garbled frames, 7% of seeds then ran more than a worker had. It now goes by the label alone, and hands back what is too wide.
