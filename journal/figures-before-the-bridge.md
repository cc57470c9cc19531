# The headline figures up to fac8da89

They are of many commits, and are kept here with the targets that they missed.

## What was measured

These figures are from before the [latest fixes](cost-of-fixes.md), some of which cost speed.
All with three replicas and fsync, and every answer checked. The details and the worse runs are in
[performance on one machine](earlier-figures.md) and [on a fleet](earlier-fleets.md).

| | | on |
|---|---|---|
| A slice of a customer's search: 22 million tasks of 43 ms and 3,300 tables of 10 to 500 MB, while a machine was destroyed every minute | **72% of the slots' time** (one run) | 4,012 workers on 236 two-core VMs; 8 banks on six four-core VMs |
| 100 programs drawn at random | a median of 1.6 times their bound; five were stopped at 20 | 16 cores of one VM |
| A search of 2 billion tasks of 10 ms, 50,000 deep, with 300,000 tables (scaled down 1,000 times), while a machine was killed every 5 s and a bank's leader every 30 s | **1.21 million tasks/s**, 1.00004 runs a task (one run, of an earlier commit) | 4,000 workers on 100 three-core VMs; 20 banks on 30 four-core VMs |
| A tenth of it, with tasks that block and children in any order | **1.87 million tasks/s** (one run). Without faults, 2.7 times as fast as before [loans](../docs/loans.md), on other VMs of the same kind | 4,000 workers on 100 eight-core VMs; 20 banks on 10 four-core VMs |
| Tasks of 43 ms, one at a time on each worker | 98.0% of the time on useful work | 4,000 workers on 50 five-core VMs, an earlier commit |
| The 1.6 billion positions of Connect Four up to ply 17, [each expanded once](../docs/unique-tasks.md), while workers and leaders were killed | 2.6 million/s, and the published count (one run) | 40 four-core VMs |
| Empty tasks, each logged and moved to another worker | 0.8 to 0.9 million/s; an earlier commit was 173 to 220 times the best of Ray, Dask and Celery | 16 cores of one VM |
| Tasks of about 100 ns (UTS T1L) | 89 to 107 million/s; a little over half of rayon's rate | the same |
| A chain of tasks, each on another worker | 0.2 ms a hop; 0.4 if each puts a table of 4 KB | the same |
| From the last task to the verdict, 99th percentile | at most 7.6 ms | the same |
| 1,245 faults under load, [checked from outside](past-checks.md#at-c548e79) | no wrong answer or early free; the slowest verdict took 3.5 s, but one job stood still for 6.8 s | one machine; an earlier commit also on 20 VMs |

Only the first two rows and the last are of the current design. The search of 2 billion tasks owes something to the benchmark: its tasks waited without a thread, and it spawned a chain's next step last, which the runtime
then recognised. The tenth of it does not.

## Missed targets

- **The customer's search with full-size tables** used 72% of the slots' time, where we aimed for 90%. Its long lines [wait to make and save tables](slice.md). In that run 7 healthy workers of one overloaded machine were fenced, and in an earlier one 195 at once, for a reason that we do not know.
- **Programs drawn at random** run at a median of [1.6 times their bound](shapes.md) on 16 cores and 1.8 on 16 machines, where we aimed for 1.3. Three in ten take over 3 times, and 5 to 7 in 100 over 20.
- **Full-size tables** passed at 9.0 a second on 50 machines, where we aimed for 14. That is 62% of what plain TCP carried there, where we aimed for 90%.
- **A replica's memory is not quite flat:** it crept from 67 to 74 MB in an hour of steady load, and we do not know why.
- **A verdict within 5 s** needs [links between banks](channels.md#what-is-left) of some 0.5 MB/s after an outage, or more if results are large, and [disks](bugs/late-verdict-after-puts.md) that do not suddenly slow to under 2 MB/s.
- **A deep search is still bound by its depth,** at 17 ms a level for tasks of 10 ms. It made 1.87 million tasks a second, where we aimed for
  2 million. While its slots are full, its long lines also [go slowly](../docs/scheduling.md). The current design has run the full 2 billion tasks only [on one machine](past-checks.md#at-52346ea8), and with empty tasks.
- **A search that is bound by one machine's cores is [slower than it was](earlier-figures.md#against-the-baseline),** by a tenth to a fifth. With tasks that block, as
  provers do, it runs at 0.8 of the first working version's rate, where we aimed for twice that rate.
- **That a [bound](../docs/bounds.md) reaches 4,000 workers in 250 ms is shown only in the simulator.** 200 real workers had it in 33 ms, and 500 on four cores in 133 ms, unless [their tasks took all the cores](bounds.md#how-it-spreads).
- **That scopes and fair shares cost under 5% when unused is not shown:** we measured 1% on one workload and 7% on another.

## What loans and unsaved tables changed

Commit 0d33f31 against 51f5187, which had neither, in turns, three times each. Ranges.

| workload | before | now | target |
|---|---|---|---|
| `chain`, ms a hop | 1.33 to 1.51 | **0.16 to 0.21** | 0.25: met |
| `relay` with 4 KB tables, ms a hop | 6.8 to 8.1 (loans without unsaved tables, another VM) | **0.39 to 0.40** | 1: met |
| `search --shuffle --blocking`, 100,000 tasks of 0.5 ms, 1,000 deep, thousand/s | 46 to 54 | **77 to 98** | |
| `search --blocking`, 3 million such tasks | 287 to 293 | 212 to 264 | **slower** |
| the same, against `baseline` | 279 to 343 | 217 to 292: 0.80 of the median | 2 times: **missed** |
| `search --shuffle`, the same tasks | 866 to 947 | 652 to 801 | **slower** |
| `search --spin --shuffle`, a million tasks of 1 ms, 1,000 deep: part of the cores' time in tasks | | **91.6%** (one run) | 90%: met |
| the same with 100,000 tasks | | 72 to 76% | |
| `scatter`, thousand/s | 965 to 1,054 | 805 to 884 | no worse: **missed** |
| `uts` T1L, million/s | 84 to 89 | 89 to 107 | no worse: met |
| last task to verdict, 99th percentile, ms | 2.8 to 3.4 | 5.9 to 7.6 | no worse: **missed** |
| last reference to free, 99th percentile, ms | 2.8 to 3.4 | 5.9 to 7.6 | no worse: **missed** |

So a search that is bound by its depth gains, and one that is bound by the machine's cores loses a tenth to a fifth. [The journal](when-cores-are-the-limit.md) says where that goes.
A verdict now waits for the save of a small table that its `put` used to wait for; those jobs as a whole take a third less time.
On 6 workers with Zipf-hot keys, 99.9% or more of keyed tasks ran on their key's worker, except in a new cluster's first moments, while its banks find each other.
A table that was put by a borrowed task and passed on is freed after 2 to 3 s.
