# One window for each worker and job

**The problem.** A verdict waits for all that its job has made. So a run must not end long before its bytes have arrived, and a bank must not take in
more than it can pass on. Six rules saw to that, each added for one case, and seven known issues fell between them.

| rule | what it missed |
|---|---|
| A throttle on each channel | Offers overtook it, and took half of a link. |
| A number in each receipt, for results | Children: each run kept 512 KiB, however many ended together. |
| "Crowding", for results that wait for their run's end | What was under way at that moment was dropped, and failed a job. |
| A store for the best waiting offer | It held credit, and knew only the first bank. |
| "Swamped" owners of keys | It stopped other owners' lookups, and no producer. |
| A throttle in the graph of waits | Runs that had begun went on, and their waits failed the job. |

## Options

| option | |
|---|---|
| Each item names its worker, and its destination returns the bytes. | It is exact. But every item grows, each pair of banks has a count for each job and worker, and a fence, a cancel or a write-off must settle it. Not built. |
| A fixed window. | What 2 MB/s can make up for is 20 KB for each of 200 workers, and that would be all that any commit carries. Not built. |
| Block only calls, and start tasks as ever. | In an outage every slot would fill with runs that wait, and be taken from them again. Not built. |
| **The worker counts, and its bank says only whether bytes return.** | Chosen. The bank measures piles that it has anyway, so there is no count to lose. |

[The worker's half](../crates/worker/src/windows.rs) sizes a window by what has lately returned, as TCP does. [The bank's half](../crates/bank/src/bank/windows.rs) has one rule for every pile,
and one message where there were three. [The limits](../docs/limits.md#what-slows-a-job-instead) have the numbers.

Three things did not fit.

- **Plain children have a window of their own.** They mostly stay at their bank. With one window, a job that had just logged 100 MB/s of them could put as much on a slow way home.
- **A full home cannot make runs wait,** since the runs that fill it may wait for those. The model finds that deadlock. So runs keep their results, and get back what has not set out.
- **The pace of saves** stays in the store. A table's bytes pass no bank.

**Duplicate goals** start no task where they arrive, and cannot be placed before their run has ended. To move a run's staged children to the job's home would help waits but not
tags, and move credit. To fetch a payload only for a new goal would cost each a round trip. Instead [a copy of the payload goes ahead](../crates/bank/src/bank/early_payloads.rs), which holds no credit.

## The model

[It](../models/src/window.rs) has three runs, of which one waits for another and never counts, and a home that may go down at any step. It checks that nothing deadlocks, and that what is
under way is bounded, in up to 1.7 million states. It catches seven planted flaws, of which four are deadlocks.

## What was wrong at first

- **A window that opened returned all that was owed,** even a commit that the bank had not seen. The model found that a run could then leave a second window behind.
- **A run got its results back from a full home at once,** though a part had set out and shut its window. The model found that too.
- **A window was all that had returned in a second.** But the first megabyte only fills the bank's pile. After an outage a verdict took 5.6 s at 0.5 MB/s, so it is now half.
- **Goals had counted only beyond 4 MiB,** like tasks, and tasks had counted for a bank that was down. Both are the other way round now: tasks start work where they arrive, and the next ones go elsewhere.

## What is left

- About 70 bytes of each wait or tag still travel after its run.
- While a home is full, a run's results travel after its end.
- No window is under 32 KiB, and each run may keep 4 KiB, or 32 KiB of plain children. With 200 workers of 16 slots at one bank, that is more than 2 MB/s carries in 5 s.
