# When cores are the limit

## The problem, and how we knew

[Loans](loans.md) made a deep search twice as fast, and one that is bound by a machine's cores a fifth to a quarter slower. Everything below is 8 workers and 2 banks on
16 cores of a quiet VM. Two runs of one build there differ by up to 15%, so we trusted the counts of context switches and the CPU time per task more than a single rate.

Three shapes of `search --blocking`, all with tasks of 0.5 ms and 64 slots a worker: **wide** has depth 40 and no keys, **mixed** has 3,000 tasks to a level, and **deep** has 100.

## Where the time goes

512 threads that only sleep for 0.5 ms cost 14 µs a sleep there. Twice the baseline's rate would leave 26 µs for everything. A task cost 33 µs in a worker even when wide, with
1.9 context switches where its sleep explains one. So we timed the lock on the worker's books:

| | held, for each task | found taken | threads that fell asleep for want of work, a task |
|---|---|---|---|
| wide | 5.5 µs | 36% | 0.00 |
| mixed | 8.8 µs, and 1.2 by the driver | 47% | 0.16 |
| deep | 13.8 µs, and 4.3 by the driver | 48% | 0.44 |

The same work takes 2.5 µs when a few threads do it all, as they do for paused tasks. We take the rest for cache misses: each task's thread wakes on any core, and fetches the books from another.

## What we tried

Single runs unless a range is given, in thousands of tasks a second.

| change | result | |
|---|---|---|
| The standard library's lock. `parking_lot`'s is now and then handed to a waiter that has no core, and all queue behind that. | wide: 1.88 to 1.36 switches a task, 387 to 470–490 (two VMs) | **kept** |
| Task threads are `SCHED_BATCH`, so one that wakes does not take the core of one that holds the lock | wide 373 to 470; deep 70–88 to 94–97; mixed unclear | **kept** |
| Commits wait as long as the queue will last, while the cluster is full | `--spin`, 1,000 tasks to a level: banks 100 to 60 µs a task, 13.2–13.6 to 14.0 twice | **kept** |
| Lend nothing while more than 6,700 tasks a second would be lent | paused tasks, 3,000 to a level: 560–606 to 610–723; 300 to a level: 187–248 to 168–196 | **kept**, as the smaller loss |
| The same, counting also tasks that would not have been lent | 672–695; 149–171 | no |
| No loans at all | 664–756; 148–161; deep 53 | no |
| A lower priority for task threads, or `SCHED_IDLE` | The banks only commit more often: 3 to 4 times the switches with `--spin` | no |
| Wake no thread if a running one will finish soon | deep: 8% less CPU, no clear gain in rate | no |
| Spin longer for the lock | fewer switches, as much CPU or more | no |
| Several loans in one datagram, and no limit on their rate | nothing | no |
| Terms of 40 or 50 ms; a breadth of 250 | a gain once, before the new lock, and none after | no |
| Count idle slots worker by worker, so that one long queue does not hide them | nothing | no |

The [patch with the knobs](../lab/loans/README.md) has the losers.

## Wrong guesses

- **"Workers lend to slots that only look idle."** That was the explanation in [loans.md](loans.md#the-rivals-and-what-loans-cost). It is part of it, but with loans off the blocking search gained only a tenth.
- **"The hottest key's worker is the bottleneck."** A chain's keyed hops took 16 ms, and its others 2. But all eight workers ran the same number of tasks, within a tenth.

## What is left

These changes may have cost plain `search` with paused tasks, at 5,000 to a level, some 7%: 809 to 883 against 893 to 926 for f8e3b8a, four runs in turns. The commit before them was level with f8e3b8a on another VM.

With blocking tasks we are at about 0.88 of the rate before loans. Only keeping the books off the tasks' threads would change that: one thread that owns them, and a queue each way. It would save at most
10 µs a task, which matters only for tasks that sleep for under a millisecond. `scatter` is 15% slower too, though it hardly lends. Its profile has no one culprit: banks spend 6 µs on a task where they spent 4.7, after a
round that added limits, shapes, balances and goals to the path of every task.

We have since [tried that thread](threads.md). It lost, and the queues won.
