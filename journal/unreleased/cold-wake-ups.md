# What a task of 43 ms costs

This page describes [9d16dd4c](README.md), which was never released.

## The problem, and how we knew

In the customer's proportions, with one slot to a worker, a task cost its worker 400 µs and its bank's replicas over 230. The aims were 250 and 130. A bare sleep costs 28.

No function of ours has 1% of the profile. A worker wakes six times for a task, each time with cold caches, and each costs 50 to 100 µs. Two things made most of those wake-ups, and neither was of any use while all slots were busy:

- **Loans.** A loan wakes its borrower, and its return the owner. The task then waited there for a slot, outlived its term, and was logged all the same: 89% of all tasks were.
- **Log entries.** Commits came 2 ms apart, too seldom for [the leader's gathering](../bank-cpu.md) to set in. So nearly each had an entry to itself, which wakes three threads on each of three replicas.

## What we changed

A cluster is **full** if at most 3% of its slots are idle. A few always are, while their next task is on its way.

1. In a full cluster, a worker whose runs start at least 10 ms apart lends nothing.
2. There, a commit carries its **patience**: half the time between two starts, and 20 ms at most. It has none if a caller, a scope, another job or a free slot waits for it. The leader proposes an entry when the least patience in it has passed since the last entry.
   The worker says this, since only it knows who waits. A leader would have to decode every commit.
3. The time to a routine commit is fixed at the commit before. It used to follow the mean time of a run, so nearly every task set the driver's timer anew, with a system call.

Both limits go by the time between starts and not by a task's length. So a worker with 64 slots, whose caches are warm anyway, does as before.

## What each gained

`bench/wake_ups.py` on 8 cores, and `bench/rig.py` on 8, with seeds 7301 to 7303. The four variants were one release build, and ran side by side on a machine of 32 cores.

| | worker, µs | banks, µs | packets | the search, s | the rig, % of the slots |
|---|---|---|---|---|---|
| before | 405, 428, 447 | 282, 280, 292 | 5.2 to 5.7 | 14.1, 15.6, 16.2 | 85.1, 87.3, 92.3 |
| patience, and the timer | 395, 438, 436 | 144, 160, 158 | 3.9 to 4.6 | 13.9, 15.4, 16.2 | 84.9, 87.4, 91.0 |
| **those, and no loans** | **230, 227, 228** | **127, 130, 128** | 2.2 to 2.4 | 14.1, 15.4, 15.4 | 84.9, 88.8, 92.6 |
| the same, but a line that is far ahead is still lent | 226, 227, 234 | 124, 129, 130 | 2.2 to 2.4 | 14.1, 15.4, 15.7 | 84.6, 87.6, 86.0 |

Patience halves the banks' time, and does nothing for workers. Loans were nearly half of the workers' time, and a sixth of what was left at the banks. The timer's gain does not show above the noise.

## Wrong guesses

- **"Chains need their loans."** We expected to have to exempt them, as in the last row. The rig was no quicker so.
- **"Commits that are pressing could wait too."** On a busy machine, one run each, that took the banks from 214 µs to 200, which is within the noise. They do not wait.
- **"A quarter of a run is patience enough."** It took a third off the banks' time, and half a run takes over half.

## What is left

- **A batch from another bank has no patience,** since it may carry an answer for which a put waits. So banks that trade much gain less than this one bank did. We did not measure how much.
- A worker still wakes 3.2 times for a task: once for the task's own sleep, about 1.5 times for frames and commits, and the rest for the store's probes and the sampling of runs.
