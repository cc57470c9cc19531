# Rates since fac8da89

Every run here had three replicas, fsync and TLS, and a right answer. The two commits of a table ran in turns, with no warm-up. [The manual](../docs/performance.md#rates) has the flags.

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

## Against 83d1aa16

That commit is from before [loans within a bank](local-loans.md) and [flat unsaved tables](flat-unsaved-tables.md). Much else changed between the two, so no row is the cost of one change.
The seeds are the same, on another VM, whose cores waited 125 to 386 s for the host's in each turn. [The main job's shape](../docs/performance.md#the-main-jobs-shape) had 32 cores, and lost 3 workers and 3 leaders in each run. The others had 8 workers on 16 cores.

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
