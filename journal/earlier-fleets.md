# Earlier designs on real machines

These runs are of code that is gone, and "final" means the last of their day. [Today's figures](../docs/performance-fleet.md) have a page. Every run here had three replicas, fsync and TLS, and its answer was
checked. Each figure is of a single run unless several are given. The experiments that led here, with their worse figures,
are in the journal: [the critical path](critical-path.md), [chains](chains.md) and [pacing](pacing.md).

## A slice of the customer's job

4,012 workers of one slot on 236 two-core VMs, with tasks of 43 ms and tables of 10 to 500 MB, used **72% of the slots' time** while a machine was destroyed and replaced every minute. With tables a thousand times smaller and no faults, 4,000 workers kept 99% of their slots busy
between the job's start and its tail. Both had 8 banks, on six and three four-core VMs, and each is one run. The journal has [the first](slice.md) and [the second](scheduler.md#why-4000-slots-stood-idle).
All that follows was measured on earlier commits.

## With loans

4,000 workers of 8 slots on 100 eight-core VMs, and 20 banks on 10 four-core VMs, with a round trip of 2 ms. `search` ran with `--shuffle --blocking` and tasks of 10 ms.

| run | commit 51f5187 | with loans | target |
|---|---|---|---|
| 40 million tasks, depth 1,000, 6,000 tables | 0.61 million/s | **1.25 million/s** | |
| a tenth of the main job: 200 million tasks, depth 5,000, `--needle`; 39 machines' workers fenced by kills and by a cut of a tenth for 20 s; leaders killed | | **1.20 million/s**, 1.0022 runs a task, freed in 4.3 s | 2 million/s: **missed**; 1.01 runs: met |
| the same two with unsaved tables, at b960606, on other VMs of that kind; 43 machines' workers fenced | | **1.13 million/s** both; 1.0026 runs a task, freed in 2.4 s | the same |
| **with [stubs](stubs.md),** on other VMs of that kind again: 40 million tasks | | **1.65 million/s** | |
| a tenth of the main job with stubs; 32 machines' workers fenced by kills and by a cut of a tenth for 20 s; 4 leaders killed | | **1.87 million/s**, freed in 2.3 s. 111,273 tasks were requeued; the workers' meters of runs were not read | 2 million/s: **missed** |
| `chain`, idle; beside that search | 9.3 ms a hop | **2.1; 2.6** | 1.5 round trips: met then |
| `relay` with 4 KB tables, with unsaved tables: as a cluster's first job; beside that search | | **4.7; 3.1** | 4 round trips: met then |

`chain` and `relay` ran when loans crossed banks and nested tables could be unsaved. Both are now [far slower on one machine](earlier-figures.md#hops), and have not been run on a fleet since.

Unsaved tables alone gained these searches nothing, since most of their tables are too large to travel: half of a level of 26 to 30 ms was the saving of the tables that the chains put.
With stubs a level takes 17 ms. Of that, 10 are the task, 3 are ordinary hops, and 4 are [rare long waits](stubs.md#what-is-left). At the end of that run the median machine was at 73% CPU, and the
busiest, which were banks', at 93 to 97%. The chains also [stand nearly still](loans.md#the-start-of-a-job) for the first 20 s of the 107.

## Before loans

**The machines** were AMD EPYC VMs. Their network is tunnelled, the tunnels use the VMs' own cores, and processors differ by up to a
factor of two. There were two fleets, and **figures of one cannot be compared with those of the other.** Both had 4,000 worker processes of 8
slots and 20 banks. `bench/fleet` at bb87b84a has the scripts that start them, kill them and sample them.

| | workers' machines | banks' machines | idle round trip | code |
|---|---|---|---|---|
| the first fleet | 100 of three cores | 30 of four | 1 ms | b13a686 and 5e0bf67 |
| the second fleet | 50 of five cores | 20 of four | 2 ms | d3f06fb, the final code |

The second was on crowded hosts, which took up to a quarter of a VM's time, and under load a round trip to a bank's machine took 3 to 16 ms. A
hundred machines were not to be had then, so **the full main job has not been run on the final code.**

| run | target | first fleet | second fleet | |
|---|---|---|---|---|
| The main job, under faults | 1 million tasks/s | **1.21 million**, right answer | 0.996 million at 30% of the size, right answer | met on the first |
| | at most 1.01 runs a task | 1.00004 | 1.00011 | met |
| | within 10% of a shorter run without faults | 98% | 101% | met |
| | done in 5 s; freed in 30 s | under 4.1 s; 0.9 s | under 3 s; 0.9 s | met |
| The customer's pace | 90% of time on first runs | 98.9% | 98.0% | met |
| Scaling from 250 to 4,000 workers | 80% of the rate a worker | 94% | not run | met |
| | 1 credit message at the busiest bank per 100 shares returned | 1 per 3,900 | 1 per 2,700 | met |
| Full-size tables | 14 a second, or what the network carries | 5.8 on 48 machines | 9.2 on 50: 69% of the network | **missed** |
| | no node over its budget | none | none, [but see below](#full-size-tables) | met |
| A 500 MB table on 100 machines | 4 times one copy | 1.4 and 2.0 times | 1.6 times, on 50 | met |

## The main job

    allback bench search --tasks 2000000000 --depth 50000 --task-ms 10 \
        --tables 300000 --table-bytes 10KB..500KB --needle --seed 575800611 --join ADDRS

On the first fleet, at commit b13a686. **Table bytes are scaled down 1,000 times,** and tasks wait for their 10 ms without a thread.

![Rate, depth, workers and tables over the run](images/main-job.png)

| | |
|---|---|
| from submit to verdict | 1,656 s: 1,207,986 tasks a second |
| answer | count, depth, checksum and the one proof were right |
| worker machines killed | 330: all 40 processes with SIGKILL, one machine every 5 s, each back 5 s later |
| bank leaders killed | 55, one every 30 s |
| cut off | 10 machines (400 workers) for 30 s, three minutes in |
| identities fenced | 13,599, for 13,600 workers killed or cut off |
| tasks logged; moved | 69%; 32% |
| runs, from the workers' meters | 2,000,080,653 |
| tables | 300,000 made and freed; at most 8.4 GB live; 151 bytes fetched a task; no file left on any disk |
| CPU of a worker machine, tunnels included | 1.2 of 3 cores on average, 1.7 on the busiest; 101 µs a task |
| CPU of a bank machine, tunnels included | 1.4 of 4 cores on average, 2.0 on the busiest; 35 µs a task |
| largest process, sampled every 30 s | a worker 42 MB, a replica 378 MB |
| credit | 4.15 billion shares returned; the busiest bank received 640 messages a second |

Tasks were still running 4.1 s before the verdict, which is as closely as this run timed it. The accounts of the last tables
closed 5 ms after the verdict, and their bytes were gone 0.9 s after it. After the cut was healed, some of the VMs' tunnels
stayed down for four more minutes, which is why the workers came back in two steps.

**The bottleneck is the depth, not the runtime's capacity.** For three minutes the fleet ran 3.1 million tasks a second through
the faults, which is 96% of what its slots allow. After that, all work grows from four chains that advance a level every 28 ms,
of which the task is 10. See [the critical path](critical-path.md). With the customer's 43 ms tasks the same depth
would take at least 2,150 s, whatever the runtime.

The shorter run without faults had the same shape, 120 million tasks at depth 3,000 with 18,000 tables, and took 97 s: 1,233,273
tasks a second, at commit 5e0bf67. A run of 24 million at depth 600 had given 1,214,313 just before the main job, at its commit.

## The main job's shape, on the final code

    allback bench search --tasks 600000000 --depth 15000 --task-ms 10 \
        --tables 90000 --table-bytes 10KB..500KB --needle --seed 580718940 --join ADDRS

![Rate, depth, workers and tables over the run](images/main-job-final.png)

| on the second fleet | |
|---|---|
| from submit to verdict | 602 s: 996,367 tasks a second, and the right answer |
| faults | a machine's 80 workers killed every 5 s; 22 leaders killed; 5 machines (400 workers) cut off for 30 s. 9,840 identities fenced |
| tasks logged; moved | 57%; 31% |
| runs, from the workers' meters | 600,068,845 |
| tables | 90,000 made and freed; at most 4.2 GB live; 158 bytes fetched a task; no file left on any disk |
| CPU of a worker machine, tunnels included | 2.4 of 5 cores on average, 2.9 on the busiest; 122 µs a task |
| CPU of a bank machine, tunnels included | 1.9 of 4 cores on average, 2.4 on the busiest; 38 µs a task |
| largest process | a worker 31 MB, a replica 491 MB |

It is bound by depth too, at 38 ms a level on this slower network. To see what [recognising chains](chains.md) gains, the code
before and after ran on these same machines, once each and without faults: 40 million tasks at depth 1,000 with 6,000 tables.

| | tasks/s | CPU a task: banks; workers | workers at the fullest bank |
|---|---|---|---|
| b5973a3, with the first fleet's scheduling | 761,121 | 45; 140 µs | 342 |
| d3f06fb | 982,467 | 38; 124 µs | 200 |

Part of the gain may come from the banks being evenly filled. The second row is also the shorter run without faults in the table at the top. One
of 120 million tasks was stopped by us just before its end, at 970 thousand a second.

## The customer's pace

    allback bench search --tasks 54000000 --depth 1350 --task-ms 43 --tables 8100 --join ADDRS

On the first fleet, with one slot on each of the 4,000 workers, and no faults. It took 588 s: 91,829 tasks a second, of the 93,023 that
the slots allow. The workers' meters counted exactly 54,000,000 runs and 2,327,412 s of work, which is 98.9% of their time from submit
to verdict. 99.8% of the tasks were logged. The depth keeps the main job's 40,000 tasks to a level.

On the second fleet, 55 million tasks at depth 1,375 took 605 s: 90,835 a second, each run once, and 98.0% of the workers' time. A worker's machine
used 1.1 of its 5 cores and a bank's 1.8 of its 4, tunnels included.

## Scaling

    allback bench search --tasks $((12500 * N)) --depth 200 --task-ms 10 --tables $((2 * N)) --join ADDRS

On the first fleet, two runs each. The tree is shallow, so the slots bound it: 8 slots allow 800 tasks a second a worker. Each run
lasts about 18 s, with its start and its tail.

| workers | worker machines | banks | bank machines | tasks/s | for each worker |
|---|---|---|---|---|---|
| 250 | 10 | 1 | 3 | 186,031; 184,448 | 744; 738 |
| 1,000 | 25 | 5 | 9 | 697,423; 712,721 | 697; 713 |
| 4,000 | 100 | 20 | 30 | 2,780,021; 2,781,467 | 695; 695 |

At 4,000 workers all 20 banks together received 150,000 credit messages in a run, for 34 million logged tasks with three shares
each. CPU was not recorded for these runs. The main job's figures above are the nearest.

## One hot table

    allback bench tables --total-bytes 10MB --table-bytes 10MB..10MB --lanes 1 --hot-bytes 500MB --join ADDRS

On the first fleet, with one worker on each of the 100 machines. One node read a new 500 MB table in 2.4 s, and in a second run 1.9 s.
All 100 at once read another in 3.4 s and 3.9 s. On the second, one took 5.1 s and all 50 took 8.2 s. CPU was not recorded apart.

## Full-size tables

    allback bench tables --total-bytes 275GB --lanes 150 --hot-bytes 500MB --join ADDRS

On the second fleet, with one worker on each machine and a memory budget of 1,100 MB, so five times all their budgets together.

| | |
|---|---|
| tables of 10 to 500 MB, each saved three times and read on two nodes | 275 GB in 120 s: 9.2 a second, 2.3 GB/s |
| most table bytes in one node's memory | 1,099.9 MB |
| largest worker process | 2.4 GB. The budget does not count a task's own memory, such as the bytes that it is about to `put` |
| most bytes of live tables, each counted once | 38.8 GB; 150 lanes that each refer to one table average 38 GB |
| fetched | 549 GB, with the hot table: 147 MB a task |
| CPU, tunnels included | 1.5 of 5 cores on a worker's machine, 2.0 on the busiest; 0.2 on each of the one bank's three |

**The bottleneck is probably the network, unevenly used.** Copies and reads came to about 180 MB/s into each machine, and as much out. Plain TCP between the same
machines, all at once, carried 265 MB/s on average, but from 59 to 391, and tables go to slow and fast machines alike. At this rate, 14 a second would
need 77 machines. The first fleet's 5.8 had only one lane for each machine; on 25 machines, three lanes each gave 3.8 a second where one gave 2.1.

## A library of large tables

`library --tables 64 --table-bytes 10MB..500MB --homes 8 --task-ms 0.1`, on 4,000 workers of 8 slots on 80 four-core VMs of 16 GiB, with 20 banks on
12 more, round trips of about 2 ms, and the default memory budget of a quarter of each machine. One run each, on different seeds. Every answer was right,
and nobody was fenced.

| | fetched | `bytes_needed` | seconds of reading | from the verdict until the last copy was gone |
|---|---|---|---|---|
| 1 million tasks | 130 GB | 134 GB | 29 | 0.9 s |
| 4 million tasks | 119 GB | 125 GB | 40 | 1.2 s |
| 10,000 tasks with `--ranges` | 2.6 GB, or 2.0% | 132 GB | 1.3 | 2.5 s |
| one table of 250 MB with one home, and 400,000 tasks of 43 ms | 20 GB: once for each machine | 0.25 GB | 6.7, where its home alone would take 2,150 | 1.0 s |

No machine had more than 3.5 GB reserved or cached in memory. The kernel, asked every second, never showed more than 2.9 GB of shared memory on any, and at most
12 MB at the end. The first task took 112 to 119 s to put the 64 tables, one after the other. The traffic of these VMs goes through tunnels that use their
cores, so a real network would be faster.

## Saving and repair

On VMs of the same kind as above, in January 2027, at commit 792d42b but for the last row. Why things are as they are is in [the journal](saving-tables.md).

| run | target | measured | |
|---|---|---|---|
| The customer's job at real size | 95% of the live slots' time on first runs; nothing lost | 96.6%; the right answer | met |
| A tenth of the machines lost in one failure domain | three copies again in 60 s, at 80% of the pace | 21 s, at 90%, with 40 GB live | met |
| `tables` on 50 machines | 14 a second, or 90% of plain TCP | 9.0 a second: 62% of plain TCP | **missed** |
| Saving 500 MB three times | 1.3 times one plain transfer and sync | 3.06 to 3.27 s against 2.70 to 3.15 s, on 16 three-core VMs | met |

    allback bench search --shuffle --blocking --task-ms 43 --table-bytes 10MB..500MB \
        --tasks 5500000 --depth 1375 --tables 825 --seed 636968220 --join ADDRS

| one run | |
|---|---|
| the fleet | 400 workers of one slot on 80 two-core machines in ten failure domains, with a budget of 4 GB a machine; two banks on three four-core machines; a round trip of 3 ms |
| faults | a machine destroyed with its disk every minute, ten in all, each replaced within seconds by a spare that was standing by |
| from submit to verdict | 617 s: 8,919 tasks a second, of which 779 were requeued |
| time on first runs | 96.6%: 5.5 million runs of 43.32 ms, by the workers' meters, over 399.8 live slots on average. A destroyed worker counts as live until it is fenced |
| tables | 825 made and freed; at most 48.6 GB live, each counted once; at most 3.5 GB in one machine's memory; 631 GB fetched; at most 7 short of a copy at once |

Of the missing 3.4%, the start took 1.2, while the first task put its two tables, and the last tasks took 1.0. In between the slots were 98 to 99.7% busy, but for two stretches of 20 s at 95%.
An earlier run gave 93.4%, with fewer faults: its chains [waited under their own side branches](critical-path.md#a-queue-of-three-was-a-long-queue).

The same fleet then began that job again, and the eight machines of one domain were destroyed 39 s in. Of 163 tables and 40 GB, 46 lacked a copy. None did 21 s later, by `status`,
and hardly any was freed meanwhile. The job went from 9,200 tasks a second to 8,280, on nine tenths of the slots. We stopped it after 80 s, so its answer was not checked; that of an earlier
such run, with 11 GB live, was right. [The samples](../bench/fleet/real-size.csv) are of both runs.

    allback bench tables --total-bytes 275GB --lanes 200 --hot-bytes 0 --seed 53964562 --join ADDRS

On 50 four-core machines with one worker each and a budget of 5 GB, this took 116 s and fetched 523 GB. Copies and reads came to 184 MB/s into each machine, where
[plain TCP](../bench/fleet/plain.py) between the same machines, all at once, carried 297 on average (172 to 401). The middle of the run did 11.5 tables a second, which is 80% of plain TCP, and its last 30 s
were the tail of the slowest lanes. The machines used 2.5 of their cores then, tunnels included, and their hosts took another 0.4.

Before tables were read from all their copies at once, other VMs did 9.4 a second, where plain TCP carried 368: that was 52%. On the same ten machines, in turns, the change gained 14 and 19%.

The time of one save follows the links that it draws. On the earlier 50 machines the one save that we timed took 4.95 s, and plain transfers took 2.3 to 2.7 s from one machine and 5.5 to 5.9 s from another.

## What was not measured

The full main job ran once, before the last changes to scheduling and to a bank's restart. Its worker machines were killed, not powered off; power loss was tested [on a smaller cluster](past-checks.md#on-20-machines).
Nothing was run on a real network, on more than 4,000 workers, or with tasks that compute.
