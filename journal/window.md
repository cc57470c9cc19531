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

[The worker's half](../crates/worker/src/windows.rs) sizes a window by what has lately returned, as TCP does. [The bank's half](../crates/bank/src/bank/workers/windows.rs) has one rule for every pile,
and one message where there were three. The numbers are [below](#the-numbers).

Three things did not fit.

- **Plain children have a window of their own.** They mostly stay at their bank. With one window, a job that had just logged 100 MB/s of them could put as much on a slow way home.
- **A full home cannot make runs wait,** since the runs that fill it may wait for those. The model finds that deadlock. So runs keep their results, and get back what has not set out.
- **Saves of tables** take from no window. Their bytes pass no bank.

**Duplicate goals** start no task where they arrive, and cannot be placed before their run has ended. To move a run's staged children to the job's home would help waits but not
tags, and move credit. To fetch a payload only for a new goal would cost each a round trip. Instead [a copy of the payload goes ahead](../crates/bank/src/bank/tasks/early_payloads.rs), which holds no credit.

## The model

[It](../models/src/window.rs) has three runs, of which one waits for another and never counts, and a home that may go down at any step. It checks that nothing deadlocks, and that what is
under way is bounded, in up to 1.7 million states. It catches seven planted flaws, of which four are deadlocks.

## What was measured

On real processes, with the scripts that had shown each miss: one run each, on 4 cores of a busy machine.

| case | link | longest wait | which change |
|---|---|---|---|
| 120 waits of 400 KB for finished goals | 4 MB/s | 0.8 s; the bytes need 12 | payloads go ahead |
| 16 runs of 400 KB end together | 1.5 MB/s for all nodes | 4.0 s, from 11 | children take from a window |
| 2.7 MB of results beside a flood of offers | 2 MB/s | 3.8 s for the whole job, from 6 | only 64 KiB of offers overtake |
| 8 results of 900 KB in an outage | 2.1 MB/s | 2.7 s | none: at 0.5 MB/s it is still 9.5 s by the prover's clock, since a prover does not wait for its `emit` |

A thousand runs that never count no longer fail the job of one that does. Nor do three runs with 700,000 waits each while an outer scope's home is down: the third waits.

No change in throughput shows above the noise of that machine, which is about a tenth. These are seconds, the median and range of four runs in turns, with `--banks 2 --workers 4 --seed 1`.

| `allback bench` | before | after |
|---|---|---|
| `scatter --tasks 1500000` | 5.5 (5.1 to 5.6) | 5.4 (4.9 to 6.2) |
| `positions --ply 10` | 12.4 (10.7 to 13.9) | 11.5 (11.4 to 13.6) |
| `lemmas --goals 200000` | 2.9 (2.5 to 3.2) | 3.0 (2.7 to 3.3) |
| `search --tasks 1500000 --depth 100 --task-ms 0 --tables 0`, against 83d1aa16 | 2.3 (2.0 to 2.5) | 2.3 (2.2 to 2.5) |

Against 83d1aa16, which lacks other changes too, two such series had `scatter` take 11% and 0% longer, `positions` 10% and −2%, and `lemmas` 4% and 11%.

## What was wrong at first

- **A window that opened returned all that was owed,** even a commit that the bank had not seen. The model found that a run could then leave a second window behind.
- **A run got its results back from a full home at once,** though a part had set out and shut its window. The model found that too.
- **A window was all that had returned in a second.** But the first megabyte only fills the bank's pile. After an outage a verdict took 5.6 s at 0.5 MB/s, so it is now half.
- **Goals had counted only beyond 4 MiB,** like tasks, and tasks had counted for a bank that was down. Both are the other way round now: tasks start work where they arrive, and the next ones go elsewhere.

## Floods on slow disks

The outside check's `floods-cut` and `floods-outage-late` ran out of time on an overloaded machine: a step of 50 ms took 260. We first suspected the cores. But on four free ones the late flood took 8.1 s, where its sleeps need 8.0,
and on half of one, twice as many took 20 s. The simulator gave 278 ms a step once syncs took up to 100 ms. These are its seconds for 8 lines of 60 such steps, each of 256 KiB:

| change, each by itself | seconds | |
|---|---|---|
| none | 16.7 | |
| what has returned to a worker's window fades half as fast | 15.7 | This was our second guess. |
| a worker's window is 100 times as large | 14.8 | |
| a shut window opens at three quarters of the channel's limit | 14.0 | |
| **it opens at the limit** | **12.9** | Chosen. No more is ever under way. |
| the limit is twice the channel's window | 11.4 | A link that fell to P5's floor would need 6 s for what is under way. |
| no window at all | 9.7 | The verdict came 6.3 s after the last task. |

The limit of a channel's pile is also the most that it has on its way, so to wait for half left it half empty for two commits. What remains is the channel's own 4 MiB in a round trip.

## Children of runs that never count

They counted toward `--frontier-mb`, so a run that was about to be cancelled could fail its job. They now have half as much again to themselves, and beyond that runs keep them, as they keep results while a home is full.
To make the runs wait would deadlock in the same way. To undo the largest would starve it. The end of a scope that was sent in part must still follow, so 1 GiB of those counts after all.

## What is left

- About 70 bytes of each wait or tag still travel after its run. A limit for each run would have to be near 100,000, would break programs, and would not hold for runs that end together.
  Whole batches could go ahead without credit, and one item with a share follow. That would leave the lookups, and was not built.
- While a home is full, a run's results travel after its end.
- No window is under 32 KiB, and each run may keep 4 KiB, or 32 KiB of plain children. With 200 workers of 16 slots at one bank, that is more than 2 MB/s carries in 5 s.

## The numbers

A worker starts no more tasks while it has made 4 MiB of children, results, counters and errors, or 24,576 children, that its bank has not been
sent. Larger effects are handed over in parts, and while 16 tasks of one job are at that, the worker starts only other jobs' tasks.
So a job cannot produce faster than its banks can save.

Each job has a **window** of bytes on each worker. Its results, offers, unique tasks and waits take from that, and the bytes return once the banks have taken them.
A window is half of what has returned in the last second. Those of one bank's workers come to between **512 KiB** and **4 MiB**, though each has at least 32 KiB and may grow to 256 KiB.
Other children have one window for all jobs, which grows without that bound.

| when | then |
|---|---|
| A run has made more than fits in the window, or 512 KiB. The first 4 KiB always fit, or 32 KiB of plain children. | `spawn`, `wait_for` or `emit` sends it ahead, and waits for the bank and for the save of its tables, out of its slot if that takes long. It still counts only if the run does. |
| The window is used up. | The worker starts no task of the job. A run waits after each 4 KiB of offers. |
| More waits for another bank than its link has carried in the last second: at least 1 MiB, and at most 4 MiB. Plain tasks count only beyond 4 MiB, and not while that bank is down. | This bank **shuts** the windows of each job that has more than an equal part, until no more than that is left. No bytes return, and none of the job's tasks start. Other jobs keep their pace. |
| 64 MB of unique tasks and waits have arrived at a bank and are not dealt with, as while the home of an outer scope is down. | Every bank does the same, until half is left. |
| Over 512 MiB of a job's results wait at its home for their runs to end, or 2 GiB of all jobs'. | Runs keep their results on their workers meanwhile. The verdict waits for those that are left when a run ends. |
| The children that unfinished runs have sent ahead take half of `--frontier-mb`, beside the frontier. | The runs of the jobs that have the most keep their children meanwhile. They still send the rest of a scope that they have sent in part, and 1 GiB of that makes all these children count toward the frontier. |

Some bytes still travel after their run: its results for a scope, and about 70 for each unique task or wait. A payload of over 256 bytes goes ahead, up to 262,144 of them at a time, and 1 GiB divided by the number of banks.
That does not help a wait in a scope that was opened at a third bank.

A scope that has been sent in part waits once more as it ends. In Rust and Python, members beyond the first 32 MiB of a run wait for that, so an undone scope costs the bank little.

At each commit a worker keeps at most 16,384 waiting tasks, or more if it has thousands of slots. It hands the rest to its bank: those of the
lowest priority, from the job that has the most.
