# A fleet that is never healthy

**The problem.** Every benchmark killed processes and nothing else, and allback did well on them. A trial with real solvers then lost its jobs to a machine without the solver, to a rolling update and to memory.
[`weather`](../bench/README.md#weather-a-fleet-that-is-never-healthy) was written before the cures, so that each could be measured by itself.

## Choices

- **A machine's memory is judged from outside,** by its worker's resident anonymous pages. A cgroup would be truer, but needs root. A count kept by the tasks would miss what an allocator holds on to.
- **Long tasks tend to be large.** With sizes drawn apart from times, the tasks would fault in about 10 GB a second, by our arithmetic, and the cores would be the bound.
- **A pool is a failure domain.** If each of its machines were a domain of its own, losing a third at once would lose tables, which no promise covers.
- **The bound gives a slow machine nothing,** and ignores memory, so `memory` cannot come near 1. Times are cut off at ten times their mean, since a longer tail makes the longest path the bound, and hides all else. Calm weather takes 1.08.

## Before and after

Time over the bound, with seed 2, in a test build on a busy machine, one run each. [The manual](../docs/performance.md) has the current figures.

| kind | fac8da89 | the cure |
|---|---|---|
| `broken`, `outage` | the job fails | tries that move and last, and sick workers |
| `slow` | 1.36 | slow workers, and late runs that are moved |
| `churn` | no verdict in 240 s | [workers that hand over](leaving.md) |
| `notice` | 1.10, by luck: no table was only on those that left | the same |
| `pool` | no verdict in 240 s | [fewer domains](fewer-domains.md) |
| `memory` | no verdict in 240 s, and 78 machines lost | [a limit for the tasks together](task-memory.md) |
| `hog` | no verdict for it in 60 s, and 17 machines lost | the same |

## Nothing lasts the search

`--kinds churn,pool,replicas,move` in a test build, two runs at a time on four cores. Nothing was tuned. Each run lost 23 to 35 machines and all 6 replicas, was exact, and left no table.

| seed | 9101 | 9102 | 9201 | 9202 | 9203 | 9204 | 9205 | 9206 |
|---|---|---|---|---|---|---|---|---|
| time over the bound | 1.18 | 1.19 | 1.27 | 1.17 | 1.26 | 1.28 | 1.20 | 1.18 |
| seconds to suspend | 2.0 | 3.2 | 2.7 | 2.7 | 2.2 | 3.9 | 2.6 | 2.4 |
| seconds to resume | 1.1 | 1.6 | 1.6 | 1.7 | 1.2 | 1.6 | 1.6 | 1.5 |

The move is over half of the excess, since the bound counts the new machines from the notice on. A shorter grace should cut that, but would throw away runs that were about to finish or save their progress, so it stays.

**All kinds together lost tables on those four cores,** in three of the four runs whose logs were kept, and another gave no verdict. Those that finished took 1.7 to 2.8. The move is not the cause: `churn,broken,slow,memory,hog` on 18 machines lost one in one of two runs.
The tasks' page faults starve all else, workers restart for their memory up to once a second, and over half of the tables are short of a copy for most of the run.

We suspected the hand-over, and listed every disk ten times a second. All three tables that were lost meanwhile had been only on machines that went without notice, as 6 of the 18 do within 15 s with seed 9301.

| table | seconds at which its machines went |
|---|---|
| 0.14 | 10.1, 14.2, 15.7 |
| 1.39 | 3.3, 10.8, 15.7 |
| 1.31 | 10.7, 12.7, 14.0 |

After the first loss a repair waits 10 s, since the disk may be restarting. After the second it begins at the fence, which is too late here. Without the wait, the first two would probably have lived.
But every restart would then copy all of a disk, so it stayed until [both sides were measured](repair-at-once.md).
There is no wait while a worker is leaving, and one that exits with 0 leaves no table short. One whose notice runs out, as many did here, is waited for like any other.

**Notice does not help if it runs out.** Four unoptimised runs of `churn` with seed 9403 on two cores each lost over ten tables. The holders that had notice were all there for the whole 10 s. Some replacements had gone to machines that got notice soon after. Where the hand-over's time went was not measured.
