# Rates since fac8da89

Every run here had three replicas, fsync and TLS, and a right answer. The two commits of a table ran in turns, with no warm-up. [The page of earlier figures](earlier-figures.md#rates) has the flags.

## At c2348ff6

Thousands of tasks a second, with 8 workers and 2 banks on 16 cores, and seeds 7301 to 7303.

| workload | fac8da89 | c2348ff6 |
|---|---|---|
| `search --blocking --slots 64 --tasks 600000 --depth 1000 --task-ms 10 --tables 90` | 40 to 45 | 43 to 47 |
| the same with `--tasks 200000 --depth 100 --task-ms 20 --tables 60 --table-bytes 10MB..100MB` | 17 to 22 | 19 to 21 |
| the same with `--tasks 3000000 --depth 1000 --task-ms 0.5 --tables 450` | 244 to 266 | 257 to 285 |
| `scatter --tasks 5000000` | 767 to 847 | 774 to 828 |
| `uts --tree T1L` | 54,000 to 57,000 | 68,000 to 73,000 |
| `chain --depth 5000` | 14 to 16 | 15 to 16 |

## At 404263af

The same, with seeds 8201, 8202 and 8203. Only the first had a quiet host.

| | fac8da89 | 404263af |
|---|---|---|
| seconds that the VM's cores waited for the host's, over all eight workloads | 0.2, 74, 185 | 0.2, 107, 277 |
| `search`, 10 ms | 41.0, 45.1, 45.5 | 42.2, 38.7, 36.4 |
| `search`, 20 ms, large tables | 20.5, 18.4, 16.9 | 19.9, 18.0, 17.2 |
| `search`, 0.5 ms | 264, 194, 176 | 264, 193, 165 |
| `scatter` | 862, 628, 575 | 782, 617, 523 |
| `uts`, millions | 53.1, 45.6, 43.4 | 72.8, 62.7, 51.8 |
| `lemmas --goals 200000` | 146, 114, 94 | 110, 81, 82 |
| `chain`, ms a hop | 0.126, 0.159, 0.195 | **1.53, 1.71, 2.23** |
| `relay --depth 3000`, ms a hop | 0.38, 0.51, 0.63 | **9.1, 11.4, 13.4** |

`lemmas` lost 14 to 28% in each turn, and `scatter` 2 to 9%. The search of 10 ms gained 3% on the quiet host, and lost 14 and 20% on the crowded one. We have traced none of these.

## At 1d1a2d13

This and the next commits led to [5ad6e15e](unlanded-work.md).
The same, with seeds 9601, 9602 and 9603, on a quiet host. Rates are in thousands of tasks a second.

| | fac8da89 | 1d1a2d13 | banks' µs a task, before | after |
|---|---|---|---|---|
| `search`, 10 ms | 46.4, 46.4, 41.4 | 42.5, 42.6, 39.1 | 31, 31, 33 | **71, 81, 77** |
| `search`, 0.5 ms | 248, 225, 292 | 209, 211, 230 | 6.0, 6.6, 5.0 | 9.3, 9.2, 8.5 |
| `scatter` | 740, 747, 819 | **602, 584, 611** | 6.8, 6.7, 6.1 | 8.8, 8.9, 8.5 |
| `uts`, millions | 54.6, 49.9, 53.1 | 63.4, 68.5, 65.7 | | |
| the same, over rayon's rate | 0.32, 0.30, 0.29 | 0.37, 0.39, 0.38 | | |
| `lemmas` | 116, 128, 155 | 89, 103, 98 | 27, 26, 22 | 39, 35, 35 |
| `chain`, ms a hop | 0.167, 0.160, 0.140 | 0.140, 0.136, 0.135 | | |
| `relay --depth 500`, ms a hop | 0.89, 0.56, 0.75 | 12.4, 7.3, 6.5 | | |

In each turn `scatter` lost 19 to 25%, `lemmas` 20 to 37%, and the searches 6 to 21%. The banks' time for a task rose far more than the workers'.
At dcc839bd, [on a crowded host](earlier-figures.md#rates), `scatter` had looked level.

Python's empty tasks are four to six times slower than when they [ran inside the worker](python.md#against-ray), and its keyed hop takes 5 to 6 ms where it took 1.2 to 2.0.
Those were other VMs, and the chain now had 200 hops and not 500. We have not traced the hop.

## Against 6b514bc1

That commit is from before owners, costs, sticky keys, pools and kept slots. This was another VM on a quiet host, with seeds 9611 to 9613.

| | 6b514bc1 | 57a86aa2 | banks' µs a task, before | after |
|---|---|---|---|---|
| `search`, 10 ms | 44.7, 40.7, 47.5 | 44.4, 39.3, 47.6 | 71, 54, 35 | 87, 48, 36 |
| `search`, 0.5 ms | 252, 237, 245 | 280, 268, 228 | 7.3, 7.7, 7.3 | 6.7, 7.0, 8.4 |
| `scatter` | 818, 762, 683 | 753, 697, 670 | 6.3, 6.8, 7.4 | 6.8, 7.3, 7.7 |

We had suspected those features of the whole loss above. Together they cost `scatter` 2 to 8%, and the searches nothing that these runs show. The rest is probably older, and has not been traced.
Commit 2d3e3c94, which spares a lone job the search for its turn, is in neither run.

## Against 83d1aa16

That commit is from before [loans within a bank](local-loans.md) and [flat unsaved tables](flat-unsaved-tables.md). Much else changed between the two, so no row is the cost of one change.
The seeds are the same, on another VM, whose cores waited 125 to 386 s for the host's in each turn. [The main job's shape](earlier-figures.md#the-main-jobs-shape) had 32 cores, and lost 3 workers and 3 leaders in each run. The others had 8 workers on 16 cores.

| | 83d1aa16 | 404263af |
|---|---|---|
| the main job's shape, seconds | 36.45, 35.76, 35.94 | 36.10, 36.62, 35.57 |
| its share of the slots, % | 90.1, 91.3, 90.0 | 90.2, 89.0, 90.8 |
| its workers' CPU for a task, µs | 901, 704, 677 | 621, 548, 540 |
| its banks' | 198, 183, 179 | 228, 213, 202 |
| its runs a task | 1.0021, 1.0015, 1.0015 | 1.0006, 1.0007, 1.0007 |
| `chain --depth 5000`, 2 banks, ms a hop | 0.170, 0.153, 0.194 | **1.44, 1.99, 1.94** |
| the same, 1 bank | 0.154, 0.128, 0.180 | 0.145, 0.166, 0.154 |
| `relay --depth 500`, 1 bank | 0.45, 0.64, 0.60 | **8.1, 8.8, 8.6** |

So the main job's shape takes as long as it did. `chain` on two banks takes 8 to 13 times as long, where [the first trial](local-loans.md#the-options) showed 3.4, and on one bank it is unchanged. One bank does little for `relay`.

## Weather at c2348ff6

Time over the bound, with all ten at once on 32 cores. The host was crowded during the first seed. No machine was lost to memory. By itself on four cores, a later build took 1.30 to 1.32 for `memory`.

| seed | `calm` | `broken` | `outage` | `slow` | `churn` | `notice` | `pool` | `memory` | `hog` | all |
|---|---|---|---|---|---|---|---|---|---|---|
| 7301 | 1.17 | 1.15 | 1.13 | 1.16 | 1.26 | 1.25 | 1.18 | 1.66 | 1.22 | 1.63 |
| 7302 | 1.10 | 1.08 | 1.07 | 1.08 | 1.14 | 1.10 | 1.13 | 1.47 | 1.10 | 1.40 |
| 7303 | 1.09 | 1.10 | 1.08 | 1.07 | 1.13 | 1.10 | 1.08 | 1.39 | 1.13 | 1.47 |

## Weather at 57a86aa2

Eight kinds ran at once, with seeds 9611 to 9613, each on four cores of its own. Two of the 24 had no verdict after 110 s. Both had `churn` and seed 9613, and their logs were not kept.

| kind | time over the bound | target |
|---|---|---|
| `calm` | 1.08, 1.10, 1.09 | |
| `broken` | 1.10, 1.10, 1.10 | 1.3 |
| `slow` | 1.09, 1.11, 1.08 | 1.3 |
| `pool` | 1.08, 1.09, 1.10 | 1.4 |
| `hog` | 1.08, 1.11, 1.08 | |
| `memory` | 1.50, 1.63, 1.58 | 1.35: **missed** |
| `churn` | 1.09, 1.08, **no verdict** | |
| `churn,pool,replicas,move` | 1.24, 1.23, **no verdict** | 1.4 |

`churn` alone with that seed then stood still in a test build too. Four machines that had had no notice were fenced within 1.6 s, which is less than a lease, so no repair could begin between them. From four seconds later, readers waited for tables without a copy, and six stayed live.
We did not list those tables' disks, or repeat the run with `move`. The benchmark does not keep its draws within the failure model, and such a loss looks like a hang in it.

Shortly before, a test build with seed 9512, two or three at a time, gave `broken` 1.24, `outage` 1.10, `slow` 1.07, `pool` 1.15, `hog` 1.10 and `memory` 1.46. Alone on four cores, `memory` took 1.25, and 1.30 with seed 9513.
We do not know why it took 1.50 to 1.63 here.
