# Going on without a task

Among billions of calls of a solver, one always crashes. One bad leaf in 1,000 failed its job, and the frontier was dropped.

## Where a parked task waits

At its job's home, where it has gone anyway [to be judged](standing.md), in a ready queue for its job. So it goes to disk and is cancelled like any other, no other bank
needs to know that the job parks, and `retry` and the list are one bank's business. Leaving it where it failed would have needed three more messages between banks.
The price is that all parked tasks count toward the first bank's limit on disk.

A ready queue spills its worse half. But failed tasks are spread over dozens of queues, so those halves were tiny, and the index of each takes memory too.
1,500 parked tasks held 143 KB of a bank that spills above 20 KB. Queues that are set aside now spill seven eighths, which makes that 81 KB.

## When only parked tasks are left

Credit cannot tell. A parked member keeps its scope's continuation waiting, at any bank, and that holds credit too. So the client asks each bank twice whether
the job has anything that can move. That is good enough to end a `wait`, with the exit code for "still running", and is no verdict.

## `on_failure`

| option | |
|---|---|
| Send the replacement to the bank with the error. | It needs shares of tables that the failed run made and may not have saved, must travel with the task, and must get out of a process that is crashing. It is a second way for a task to be born. |
| Send it ahead, at the call. | A commit for each task, of which hardly any fail. |
| **Tell the bank only that there is one. Run the task once more, and replace it at the call.** | One bit each way, and the path of [time limits](time-limits.md) does the rest. |

The third costs one more start of the task, and needs the call to come before the trouble. These were reasoned about, not measured.

## Many bad tasks on a busy cluster

A try counts only if it was in as good a place as the one that it was meant for. With 1,500 bad tasks on two workers about every other one drifts, and each of those was followed by a whole pause of 2 s.
So the last task was parked after 20, 28, and twice over 38 s, in four seeds of the simulator.

We first let a try count at any worker on which the task had failed and that stood no worse. Seed 66 of `--weather` then failed a sound job, whose task kept drifting to one sick worker. That came out again.
Now the pause after such a try is an eighth as long once the span is over, which leaves the guard whole: 20, 24, 26 and 36 s. The drift itself remains, since a worker does not know which of its tasks were aimed at it.
