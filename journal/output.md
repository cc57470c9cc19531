# Tasks' output, and where their time goes

To learn why a job failed, one had to search every worker's log. The cause now goes into the verdict, which is replicated. The question was what to do with all the rest.

## Who keeps the lines

Weighed on paper:

| | against |
|---|---|
| The job's home, as results are | Every `print` would be synced on three disks, and would hold up the verdict. What a failed run printed must not count, and is what one wants most. |
| Each worker, and a reader asks them all | 4,000 connections, and the workers that matter are dead, or their allocation has ended. |
| A table for each worker and job | Nothing to follow, and output would wait for disks. |
| **The leader of the worker's bank, in memory** | A new leader has none. |

So output may be lost, and the docs say so. It costs the log nothing but a reader's questions. Each job has its own ration on each worker, and its errors another, so that a flood hides neither.

Rust's `println!` is not captured. All of a worker's tasks share one descriptor, so a line could be given to the wrong job. A prover has one task at a time, and its pipe is emptied before the next task
is of another job or type. In Python the task is looked for on the stack when something is printed, so one that prints nothing pays nothing.

## Time by task type

Timing each task would cost a tiny one more than it takes, and bursts do not go through the books at all. So each worker looks four times a second, at random moments, at what is running.
In one run on 8 slots, a task that had slept for 24 s showed 24.0 s, 2,758 of 50 ms showed 136 s for 138, and 1,429 of 10 ms showed 18.7 s for 14.3 and their overhead. Tasks of microseconds are counted less well: a burst counts as the type that it began with, and a run that has started ahead of its slot counts too.

## What it costs when nothing is printed

The commit before against the commit itself, in turns, on 32 cores that ran nothing else. Medians, with ranges:

| | before | after |
|---|---|---|
| `scatter`, million tasks a second, 5 runs | 1.25 (1.12 to 1.28) | 1.26 (1.09 to 1.32) |
| `uts` T1L, million tasks a second, 10 runs | 134 (124 to 137) | 125 (121 to 144, and one of 50) |

So for the tiniest tasks it is not shown to be free: the median is 6% lower, inside the ranges. All that changed on their path is that a task's payload is kept at hand in case it fails.

## Errors of connection

A refused connection used to look like silence for 15 s. But a replica that was just started refuses too, and scripts start a bank and ask at once. So a node says the cause after 2.5 s, and only a client with the default timeout gives up then.
