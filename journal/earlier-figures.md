# Earlier figures on one machine

The manual's page once held all of these. They are of many commits and VMs, so a reader could not tell what held for the code in hand.
[It](../docs/performance.md) now has one commit's figures, and these are kept as they stood.

Every run had three replicas and fsync, and its answer was checked. All but the Python ones had TLS. Unless a row says otherwise,
the whole cluster ran on 16 cores of a 32-core AMD EPYC VM with nothing else on it: 8 workers and 2 banks, 14 processes.
Such VMs differ from each other by up to a fifth, so compare only figures that were taken in turns. The commands need
`cargo build --release` first. The figures are of commit d3f06fb, unless they say otherwise.

## Rates

Thousands of tasks a second, in turns with the last release, with seeds 9401, 9402 and 9403. Each is `allback bench ... --workers 8 --banks 2`. The later build is dcc839bd with [lines kept within a bank](lines-within-a-bank.md).
The VM's host was crowded at times, mostly in the turns of the newer build.

| workload | fac8da89 | the later build |
|---|---|---|
| `search --blocking --slots 64 --tasks 600000 --depth 1000 --task-ms 10 --tables 90` | 46, 40, 44 | 39, 42, 35 |
| the same with `--tasks 3000000 --task-ms 0.5 --tables 450` | 279, 193, 218 | 218, 198, 245 |
| `scatter --tasks 5000000` | 823, 655, 622 | 704, 624, 756 |
| `uts --tree T1L` | 53,000; 48,000; 49,000 | 76,000; 63,000; 81,000 |
| the same, over rayon's rate | 0.30, 0.28, 0.28 | 0.46, 0.37, 0.44 |
| `lemmas --goals 200000` | 156, 102, 140 | 87, 83, 113 |

Of 36 new programs of `shapes --seconds 1 --workers 4 --slots 5 --banks 1 --disk-rate 3GB` on 5 cores, the median took 1.6 times its bound, and one was stopped at 20. Over the bound with saves the median is 1.4, and the worst 10.9. The targets of 1.5 and 6 are **missed.**

## Hops

Milliseconds a hop, in the same runs.

| workload | fac8da89 | the later build |
|---|---|---|
| `chain --depth 5000` | 0.12, 0.19, 0.16 | 0.13, 0.15, 0.12 |

On 8 cores, `relay --depth 1500 --workers 8 --banks 2` takes 0.42 to 0.64 ms a hop, and `line --nested` 0.8.
`chain` is placed `Away`, and so stays within a bank. A line that follows keys across two banks [goes through their logs](local-loans.md), at 1 to 2 ms a hop.

## The main job on narrow links

[`bench/rig.py`](../bench/rig.py) runs the main job on 256 network namespaces, 192 of them with a slot, and 16 banks of one replica, without real disks. Saves take as long as on a fleet, which loopback hides.

| percent of the live slots' time | 9601 | 9602 | 9603 | target |
|---|---|---|---|---|
| as it is | 87.9 | 89.2 | 88.3 | 90: **missed** |
| `--depth 550`, the slice's length | 93.4 | 93.7 | 92.4 | 95: **missed** |
| `--kill-every 3` | 87.6 | 89.8 | 89.6 | 88 |
| `--workload summed`, with scopes and results | 88.4 | 89.8 | 89.6 | 85 |

These are of 3e1dc6b9, by seed, three at a time on 32 cores. In turns with them, a build whose puts wait gave 53.7, 63.4 and 55.3 for the first row.

## The main job's shape

600 workers of one slot and 4 banks, on 32 cores of a crowded host, at 404263af with three seeds. The workload is
`search --shuffle --blocking --task-ms 43 --tasks 450000 --depth 75 --tables 66 --table-bytes 10MB..100MB --memory-budget 16GB`, with a worker and a leader killed every 10 s.

It takes 36 to 37 s, and **89 to 91% of the slots' time** goes to first runs. A task costs the workers 540 to 621 µs of CPU, and the banks 202 to 228. The journal has [every run](rates.md).

## Large tables

`cargo bench --bench floors`, for 255 MB on 6 cores, in three runs. The ratio is to [plain threads](table-floors.md) that do the same in turns.

| | ms | ratio | target |
|---|---|---|---|
| put and save | 445 to 882 | 0.87 to 1.00 | 1.1 |
| first `map`, from other workers | 353 to 483 | 0.67 to 1.48 | 1.2: **not always** |
| the putter's own `map` | 162 to 370 | | 1 ms: **missed** |

## A fleet that is never healthy

Time over the bound of [`allback bench weather --kinds KIND`](../bench/README.md#weather-a-fleet-that-is-never-healthy), with the build of [the rates](#rates). All twelve ran at once on 32 cores, which was too much for that VM:
only with the second seed was `calm` near its bound. **Four runs had no verdict after 110 s.** Every other answer was right.

| kind | 9401 | 9402 | 9403 | target |
|---|---|---|---|---|
| `calm` | 1.98 | 1.19 | 1.46 | |
| `broken` | 1.83 | 1.13 | 1.52 | 1.3 |
| `outage` | 1.94 | 1.16 | 1.56 | |
| `slow` | 1.81 | 1.20 | 1.49 | 1.3 |
| `churn` | 2.05 | 1.26 | **none** | |
| `notice` | 1.97 | 1.18 | 1.51 | |
| `pool` | 1.80 | 1.16 | 1.40 | 1.4 |
| `memory` | 2.65 | 1.53 | 1.90 | 1.35: **missed** |
| `hog` | 2.04 | 1.19 | 1.55 | |
| `replicas` | **none** | 1.14 | **none** | |
| `move` | 2.86 | 1.57 | 2.26 | |
| all together | **none** | 1.86 | 1.98 | |

With the first seed `memory` lost four machines to memory, and `hog` two. The job that grows without end failed after 46, 5 and 29 s. The journal has [an earlier run of ten kinds](rates.md#weather-at-c2348ff6), in which `calm` took 1.09 to 1.17.
`churn,pool,replicas,move` takes 1.17 to 1.28 with [eight seeds](weather.md#nothing-lasts-the-search), in a later test build on four cores. Its target is 1.4.
`loss` has a target of 1.5. In a test build with small tables, [runs that rewound](spot-machines.md#a-third-without-notice) took 1.21 with `--seconds 600`, 1.36 to 1.55 with 120, and 2.1 to 2.3 with the default of 30: **missed** there.

## On one machine

| what | target | measured | | repeat with |
|---|---|---|---|---|
| `scatter` | 150 times the best rival; about 1 million/s | 173, 183 and 220 times (an earlier commit). Alone, on three VMs: 982 to 1,111 thousand/s, 903 to 950, and 669 to 796. With 4 banks the slowest gave 930 to 1,061 | met, but not on the slowest VM | `compare/run`; `bench/workloads.py scatter` |
| `uts` T1L | half of rayon | 59 to 105 million/s: **0.50** of rayon, the median of 9 runs on two VMs (0.36 to 0.59) | [only just](#uts) | `bench/workloads.py uts` |
| `uts` T3XXL, workers killed | 2,793,220,501 | exactly that three times, in 30 to 33 s with 15 or 16 kills; at most 1.0007 runs a task | met | `bench/workloads.py uts-faults` |
| `chain --depth 50000` | 2 ms a hop | over 5,000 hops: [see above](#hops) | met | `bench/workloads.py chain` |
| the same, `--local` | 1 s | 0.10, 0.11, 0.29 s | met | `bench/workloads.py chain-local` |
| last task to verdict; to free | 99th percentile 250 ms; 2 s | 3.1 to 3.5 ms; 3.1 to 3.4 ms, on an otherwise idle cluster. 20 ms on an overloaded machine | met | `bench/workloads.py latency` |
| 100 small jobs a second, 1,000 at once, beside a huge job and a flood | late by 0.25 s at the median, 2 s at the 99th percentile | 0.050 and 0.058 s; 0.46 and 0.54 s, on 32 cores. A third run was cut off after 150 s, without figures | met in two runs | `allback bench weather --kinds jobs --machines 80 --slots 64 --banks 2 --task-ms 5000 --seconds 40 --table-bytes 10KB..500KB` |
| a leader killed at peak load | commits resume in 1.5 s; other banks run on | killed: 0.09 to 0.22 s. Frozen: 0.69 to 0.75 s | met, [but see below](#a-leader-fails) | `bench/leader.py` |
| a fan-out of 10 million | 150 bytes a queued task; nobody fenced | 30 bytes beyond the payload at rest, and at most 63 at the peak; nobody fenced | [met](#a-fan-out) | `bench/fanout.py` |
| an hour of steady load | flat | disks and workers flat; a replica's memory crept from 67 to 74 MB | [nearly](#steady-load) | `bench/steady.py` |
| an idle worker | 15 MB; 4,000 join in 30 s | at most 11.8 MB; 6.8, 7.3 and 8.2 s from starting `up`, on 32 cores with 16 banks | met | `bench/idle.py` |

## Against the baseline

Commit d3f06fb and [`baseline`](baseline.md), in turns, three times each, with the same flags
(`bench/workloads.py`; [every run](../bench/data/against-baseline.csv)). Medians, with ranges:

| workload | baseline | final | ratio | final CPU a task: banks; workers |
|---|---|---|---|---|
| `search`, 5 million tasks of 0.5 ms, depth 1,000 | 207 thousand/s (197 to 213) | **1,230** (1,202 to 1,266) | 5.9 | 3.0; 7.4 µs |
| `search`, 10 million, a worker killed every 2 s and a leader every 4 s | 234 thousand/s (234 to 254) | **1,584** (1,514 to 1,666) | 6.8 | 2.5; 6.1 µs |
| `scatter`, 10 million | 845 thousand/s (768 to 857) | 935 (903 to 950) | 1.11 | 5.3; 2.2 µs |
| `uts` T1L | 43.3 million/s (43.1 to 44.9) | 85.8 (75.1 to 89.8) | 2.0 | 15; 141 ns |
| `chain`, 5,000 hops | 1.36 ms (1.34 to 1.43) | 1.44 (1.40 to 1.47) | **0.95** | 992; 128 µs |
| `chain --local` | 0.11 s (0.11 to 0.31) | 0.11 (0.10 to 0.29) | same | 0.3; 1.2 µs |
| `latency`, 99th percentile to the verdict | 3.2 ms (3.2 to 3.4) | 3.2 (3.1 to 3.5) | same | |
| `tables`, 10 to 500 MB | 0.98 tables/s (0.98 to 1.12) | 1.18 (1.04 to 1.25) | ranges overlap | |
| `fanout`, 10 million | 13.5 s (11.9 to 14.8) | 13.2 (13.1 to 13.5) | same | 3.2; 1.5 µs |

![Each run's speed over the baseline's median](images/against-baseline.png)

- **The 5.9 is not a gain on the same work.** The baseline's tasks block a thread, and those of the final code did not. With
  `--blocking`, as provers run, commit 51f5187 is **0.85 to 0.9 times** as fast as the baseline on one machine. On 3 million tasks of
  0.5 ms, with 8 workers of 64 slots on 16 cores, three runs in turns gave 187 to 197 thousand/s against the baseline's 228 to 264.
- **Streaks help only programs that spawn as `search` does,** with a chain's next step always last or always first. On 4,000 workers
  `search` ran at 786 thousand/s, with `--shuffle` at 663, and with `--blocking` too at 641 (one run each).
- Most of the gain on `search` is that its tasks now [wait without a thread](waiting-without-a-thread.md). The
  flags give 256 slots, which suits the baseline less than its own default of 64: there it ran at 280 to 350 thousand/s. With 64 slots
  for both and more kills, an earlier commit (2f553ac) was 2.2 times as fast as the baseline.
- `search` with kills is faster than without because it is twice as large at the same depth, and the depth takes a fixed time.
  It is also so short that it saw only 3 workers and 1 leader killed. It ran a task at most 1.0003 times.
- In `tables` no worker held more than 967 MB of its 1,074. All workers read one 500 MB table in 1.2 to 1.4 s, and one did in 0.7 to 0.9.

The last round of simplification, which came with the work on [chains](chains.md) and fan-outs, was timed against the code before it,
b5973a3, in turns. `search` went from 1,251 thousand/s (1,186 to 1,326) to 1,317 (1,256 to 1,384), and `scatter` from 1,089 (1,046 to 1,125) to
1,064 (982 to 1,111).

## Python beside Ray

    compare/run --only ray allback-python --tasks 20000 --workloads tree chain
    compare/run --only ray allback-python --cores 3 --workloads one hundred readers theorem

Commit 9f3a6899 and the better form of Ray 2.61, in three rounds, with a worker for each core. The third round had a crowded host. [Where the time goes](python-beside-ray.md).

| | Ray | allback | target |
|---|---|---|---|
| a tree of empty tasks on 16 cores, thousands a second | 4.5, 4.1, 4.4 | 295, 355, 317 | 1,000: **missed** |
| as a warm `Program` | | 299, 528, 363 | |
| with every task keyed | | 201, 292, 222 | |
| a keyed hop with the job's start, on 16 cores and so across two banks, ms | 2.4, 2.6, 2.5 | 3.0, 2.2, 2.1 | 0.5: **missed** |
| repeated jobs of a `Program` on 3 cores, ms: one task | 2.7, 2.3, 2.1 | 8.4, 6.9, 18.6 | 10: **missed** once |
| 100 tasks of 1 ms | 99, 102, 93 | 71, 71, 101 | 55: **missed** |
| 30 tasks read 100 MB | 62, 67, 95 | 74, 56, 123 | 80: **missed** once |
| 127 goals of 10 ms on 12 warm checkers | 222, 208, 298 | 190, 199, 199 | |

A best-first proof search of about 200 goals takes Ray's single driver 0.52 to 0.58 s. allback expands about 550 for the same theorem, and takes 1.0 to 1.1 s: its target of 0.5 s is **missed**.

## Beside Ray, Dask and Celery

    compare/run --tasks 20000 --depth 500 --allback-depth 3000 --only ray dask celery allback --workloads tree chain

Ray 2.61, Dask 2026.11 and Celery 5.7, against an earlier commit. None of them writes its tasks to disk ([how they are run](../compare/README.md)).
The rivals' trees had 20,000 tasks and not the default 100,000, to save time. The VM's host was crowded in the first two
rounds and quiet in the third.

| tree, tasks a second | round 1 | round 2 | round 3 |
|---|---|---|---|
| Ray, driven; nested | 4,412; 4,106 | 3,788; 2,815 | 4,844; 4,314 |
| Dask | 2,269 | 1,551 | 2,403 |
| Celery | 1,598 | 2,040 | 4,594 |
| **allback `scatter`** | 764,552 | 694,873 | 1,063,859 |
| `scatter` over the best rival | 173 | 183 | 220 |

| chain, ms a hop | round 1 | round 2 | round 3 |
|---|---|---|---|
| Ray, driven; nested | 3.04; 2.23 | 4.39; 3.86 | 2.55; 2.19 |
| Dask, driven; nested | 12.3; 12.2 | 14.0; 11.0 | 11.0; 9.2 |
| Celery | 2.95 | 2.48 | 1.32 |
| **allback** | 2.06 | 1.90 | 1.31 |

[Hops](#hops) has a later figure for `chain`.

`scatter` is limited by the one thread on which each leader applies its log ([what was tried](bank-speed.md)).

## `uts`

Rayon spends about 95 ns of a core on a node, and our workers 122 to 147. The difference is that each task is encoded, kept where a
commit can find it, and decoded again. The banks take another 10 to 21 ns. The nine runs gave 0.36, 0.44, 0.48, 0.50, 0.50, 0.52, 0.52, 0.53
and 0.59 of rayon's rate. Before each task had a [streak](chains.md) to pass on, twelve runs on two other VMs gave 0.51 to 0.64, at
123 to 138 ns. We did not time the two in turns, so the streak may have cost something.

Until a burst kept its children packed, a node cost 184 to 199 ns and the ratio was 0.37 to 0.42, in turns with those twelve.
[The journal](tiny-tasks.md) has the figures, and what did not help.

## A leader fails

![Tasks a second around four faults](images/leader.png)

The figure in the table is the longest that any of the bank's workers started no task, over three runs of four faults during `scatter`.
Such a worker holds milliseconds of work, and gets more only by committing.

The plot is of an earlier commit. A frozen bank is sent no keyed tasks after about 0.1 s, but the other bank's workers [can still run dry](overload.md#a-frozen-leaders-neighbours) for half a second.

## Wide workers

On 32 cores, 2,000 workers of 128 slots, or 1,000 of 256, keep all their slots busy with tasks of 2 s. The first does so on 14 cores too, but [a few dozen workers are then fenced](overload.md#what-it-gained).
Each is one run of `bench/wide.py`.

## A fan-out

Tasks that wait for long are kept encoded; these figures were taken just after that change. Once the queue stands still, each replica has 40 bytes resident for each queued task, of which
10 are payload. **The peak is 64 to 73 bytes a task** (five runs). With `--keyed` one replica reached 128, and the others 65 (one run).
It takes 12.9, 14.1 and 14.8 s, in turns with the baseline's 12.9, 14.0 and 15.2.

The worker that runs the parent peaks at 2.4 GB, since it holds every child until the parent returns or flushes. Children with many
different priorities are not encoded, and take at least 122 bytes each. [The journal](fan-out.md) has the rest.

## Steady load

![Memory and disk of each process](images/steady.png)

Four workers and two banks ran for an hour, on 8 cores of a machine that was busy with other work: 336 million tasks, 56,000 tables and
5,656 jobs, all right.

| mean over minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| a replica's memory, MB | 67 | 69 | 70 | 72 | 73 | 74 |
| a replica's disk, MB | 49 | 50 | 51 | 49 | 50 | 49 |
| a replica's threads | 4 | 4 | 4 | 4 | 4 | 4 |
| a replica's CPU, % of a core | 29 | 31 | 32 | 27 | 27 | 28 |
| a worker's memory, MB | 42 | 42 | 44 | 45 | 44 | 45 |
| a worker's disk, MB | 34 | 32 | 39 | 37 | 33 | 37 |
| a worker's threads | 22 | 23 | 23 | 23 | 23 | 23 |
| a worker's CPU, % of a core | 34 | 37 | 37 | 31 | 35 | 33 |

**A replica's memory rose by about 1.4 MB every ten minutes, and we do not know why.** All six rose, so it is not only jobs or what a
leader keeps. In a faster run of 168 million tasks in four minutes, their snapshots showed no trend, which points to the allocator. A run of
40 minutes a few commits earlier stayed at 64 MB.

Workers keep twice as many table bytes on disk as in that run. That is probably the price of letting [chains get ahead](chains.md).

Before idle threads [were made to end](flat-memory.md), a worker's memory rose from 44 to 66 MB in
[an hour](../bench/data/steady-threads-kept.csv) of the same load.

`bench/plot.py` draws these plots from `bench/data`.
