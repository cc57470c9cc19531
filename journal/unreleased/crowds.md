# Where the first version's speed went

This page describes [9d16dd4c](README.md), which was never released.

## The problem

`search --blocking` with tasks of 0.5 ms ran at 0.66 of the rate of 35e1a09, and `scatter` at 0.74. The aim was 1.2 for both. **We reached neither:** the search is now at about 0.74, and `scatter` is unchanged.

All figures are from release builds with 8 workers and 2 banks on 16 cores of a VM, while its other 16 ran another benchmark. Each table had a VM of its own, and they differ by up to half, so compare only within one.

## A coarse bisection

Three runs each, in turns. The search has 1.5 million tasks, 500 deep, on 64 slots; `scatter` has 4 million. Rates are in thousands of tasks a second, and µs are medians.

| | commits since | the search | workers' µs | banks' µs | `scatter` | workers' µs | banks' µs |
|---|---|---|---|---|---|---|---|
| 35e1a09 | 0 | 253, 302, 324 | 37 | 6.3 | 718, 831, 796 | 2.7 | 5.9 |
| 7fccaff | 376 | **247, 253, 255** | **49** | 5.4 | 799, 780, 781 | 3.2 | 6.4 |
| f82361c | 622 | 265, 267, 256 | 47 | 5.0 | 776, 763, 733 | 3.9 | 6.5 |
| fac8da89 | 1,107 | 251, 254, 254 | 49 | 5.4 | 777, 777, 790 | 3.9 | 6.1 |
| 6b514bc1 | 1,348 | 237, 227, 256 | 51 | 7.3 | 757, 705, 726 | 3.9 | 6.9 |
| d30d071b | 1,541 | 238, 234, 225 | 51 | 7.6 | **613, 588, 608** | 4.3 | **8.2** |
| just before crowds | about 1,770 | 262, 253, 270 | 45 | 7.5 | 568, 611, 577 | 4.4 | 8.6 |

We had taken both for a loss that built up evenly. **The search lost nearly all of it in the first step,** which brought loans and jemalloc among much else. **`scatter` lost its fifth in two late steps, at the banks.**
[Long table ids](../price-of-a-service.md) are 5% of that. We did not bisect within a step.

## The limits

**The search is bound by its cores:** 53 µs a task at 260,000 a second is 14 of the 16. For 1.2 times the first version, workers and banks together may spend 38 µs. A bare sleep costs 4.6 on five cores, so physics does not forbid that.
But the same code costs about half as much on four cores as on sixteen. So most of the cost is threads and their data moving between cores, and it shows in no function: none of ours has 2% of the profile.

**`scatter` is bound by its two leaders,** and uses only half of the cores. At 600,000 a second a leader has 3.3 µs for a task, and at 1.2 times the first version it would have 2.1. A replica takes 2.9 on average, and the first version's took 2.0.
So all that was added since would have to cost nothing, and a fifth of the rest too. Apart from `memmove` at 5%, no function has 2%. Only applying a log on several threads, or more banks, can give that.

## What each change gains by itself

Here each was always on, and each of three rounds had one run of each.

| the search | thousand tasks a second | workers' µs |
|---|---|---|
| as it was | 174, 178, 182 | 67, 66, 65 |
| a twentieth of the loans, beside 24 runs | 201, 197, 214 | 58, 59, 55 |
| runs start 600 µs ahead, not 200 | 188, 189, 209 | 63, 62, 57 |
| beside 16 runs, they start ahead even while slots are free | 183, 192, 198 | 63, 61, 60 |
| all three | 225, 243, 241 | 52, 48, 48 |
| all three, with 1 ms | 234, 260, 238 | 49, 45, 48 |

But all three slowed a search that is bound by its depth, of 200,000 tasks in 2,000 levels, from 63, 75, 76 to 55, 61, 59. It has bursts with many runs, and its lines need their loans then.

## What we kept

A worker is **crowded** if its runs take under 2 ms, and a mean of 24 had threads over its last thousand. It then lends nothing, and starts runs 1 ms ahead even while slots are free. So a finishing thread takes the next task, and none is woken for it.

| | 35e1a09 | never crowded | **from 24 threads** | from 16 |
|---|---|---|---|---|
| 3 million tasks, 1,000 deep | 235, 249, 284 | 152, 171, 178 | 180, 182, 208 | 177, 181, 211 |
| 600,000, 1,500 deep | | 91, 97, 99 | 93, 101, 105 | 93, 99, 102 |
| 200,000, 2,000 deep | | 61, 76, 75 | **58, 70, 69** | 60, 69, 72 |

The wide search gains 6 to 18%, and **the deepest loses 5 to 8%.** Tasks of 2 ms or more, and those that pause without a thread, are never crowded.

That is under half of the gain above. We think that a crowd ends itself, since it needs fewer threads. Ending it only at 8 or 12 threads showed no clear gain, in two rounds on a crowded host, and is not in.
In a third round that host withheld half of the cores, and three runs of four, one of them without any crowd, did not end in their 25 s.
The right signal is probably that the machine's cores are full, which a worker does not measure.

## What did not help enough

| `scatter` | thousand tasks a second |
|---|---|
| as it is | 498, 529, 522 |
| workers hold 16,384 tasks ahead, not 4,096 | 563, 537, 524 |
| 65,536 | 533, 551, 551 |
| huge pages always | 500, 578, 582 |
| 16,384, and huge pages | 544, 570, 608 |
| 16,384, and larger caches in the allocator | 538, 592, 566 |

Each gains under a tenth, and costs every worker memory. None is in.

Two arenas in the allocator seemed to gain the search 11 to 25%. But those runs came last, when the other half of the machine had less to do. It deserves a fair trial.
The Python tree of `compare/run` was not looked at.
