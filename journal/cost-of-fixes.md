# What the fixes cost

Reviews of f82361c found an early free, lost data, wrong answers and security holes. Their [fixes](README.md#bugs) were kept whatever they cost.
This is e9e7d9e against f82361c: in turns, three runs each, on 16 cores, with `--workers 8 --banks 2 --replicas 3 --slots 256 --seed 22`. The figures are medians.

| `allback bench` | before | after | times as long |
|---|---|---|---|
| `search --tasks 5000000 --depth 1000 --task-ms 0.5 --tables 750 --table-bytes 10KB..500KB` | 5.76 s | 6.34 s | **1.10** |
| `chain --depth 40000` | 0.119 ms a hop | 0.118 | 0.99 |
| `relay --depth 15000` | 0.37 ms a hop | 0.40 | **1.08** |
| `prove --shared --slots 1` | 6.06 s | 6.08 s | 1.00 |
| `prove --depth 8 --slots 1` | 7.84 s | 7.79 s | 0.99 |
| `line --depth 12000` | 0.56 ms a hop | 0.55 | 0.98 |
| `line --depth 10000 --nested` | 0.92 ms a hop | about 6.3; each run was stopped after 50 s | **about 7** |
| `uts --tree T1L` | 1.24 s | 1.98 s | **1.60** |
| `positions --ply 11` | 12.9 s | 16.8 s | **1.30** |

In the bold rows the two ranges do not overlap. The causes are from reading, and were not bisected:

- **A nested line** waits for its saves once it is some 110 tables ahead of them, since a table now leaves its worker unsaved only with the whole list of what it contains.
- **Tiny tasks** take 100 ns more each, since each is read back to see that it arrives as it was sent. So `uts` no longer runs at half of rayon's rate.
- **`positions`** costs its banks 13.2 µs a task where it cost 9.9. Seen keys on disk are now checked at each read, which may be why.

`prove` has tasks of 5 ms, which hide small costs. Not measured: TLS in local clusters, and the last few fixes to links and revocations.

## With the later fixes

Puts now [wait for their saves](bugs/late-verdict-after-puts.md), and each write to a log has [two syncs](bugs/damage-before-a-power-loss.md). This is 423e52a against f82361c, measured as above.

| `allback bench` | before | after | times as long |
|---|---|---|---|
| `search`, as above | 5.91 s | 6.68 s | **1.13** |
| `chain --depth 40000` | 0.118 ms a hop | 0.122 | 1.03 |
| `relay --depth 15000` | 0.37 ms a hop | 0.42 | **1.11** |
| `prove --shared --slots 1` | 6.07 s | 6.13 s | 1.01 |
| `uts --tree T1L` | 1.20 s | 1.91 s | **1.59** |
| `library --tables 200 --table-bytes 1MB..8MB --tasks 20000 --task-ms 1` | 4.53 s | 4.84 s | 1.07 |

Together they took 15% more processor time. On a busy machine, one run each, a hop of `relay` with 768 KB went from 14 to 40 ms.
**The customer's search was not measured again.** When large puts last waited for their saves it used 48% of its slots, against 72% since.

## At 080aa609

The same again, but on 32 cores, and with `prove` on 256 slots a worker. Only the bold rows have ranges that do not overlap.

| `allback bench` | before | after | times as long |
|---|---|---|---|
| `search` | 7.41 s | 8.49 s | 1.15 |
| `search --tasks 400000 --depth 200 --task-ms 20 --tables 60 --table-bytes 10MB..100MB` | 8.42 s | 9.03 s | **1.07** |
| `chain` | 0.113 ms a hop | 0.113 | 1.00 |
| `relay` | 0.354 ms a hop | 0.398 | **1.12** |
| `prove --shared` | 2.68 s | 2.77 s | 1.03 |
| `uts` | 0.81 s | 1.17 s | **1.44** |
| `library` | 4.49 s | 4.39 s | 0.98 |

They took 13% more processor time. The search with large tables used 46% of its slots, against 49%; that is on one machine, and no measure of the customer's fleet.
Until [lines were numbered](numbered-lines.md), a prover that was not seen to be at rest, and did not say `begin`, was started anew for each task: 72 ms against about 1, for one with a pool of processes.
A run that spawns 1 GiB of children in a scope now [sends them ahead](bugs/huge-scope.md). Two at once took 35 s on three cores, even though the scope was then undone. [That no longer happens](bugs/huge-scope.md#a-scope-that-was-undone-cost-a-gigabyte) to one that is undone.

## At 819768e9

On 32 cores, with `prove` on one slot a worker.

| `allback bench` | before | after | times as long |
|---|---|---|---|
| `search` | 7.49 s | 8.47 s | **1.13** |
| `search` with large tables | 8.88 s | 9.20 s | 1.04 |
| `chain` | 0.124 ms a hop | 0.119 | 0.96 |
| `relay` | 0.360 ms a hop | 0.459 | **1.27** |
| `prove --shared` | 6.06 s | 6.14 s | **1.01** |
| `uts` | 0.83 s | 1.26 s | **1.52** |
| `library` | 4.66 s | 4.40 s | 0.94 |

They took 12% more processor time. These costs are from single runs on a busy machine, or from reading:

- While the first bank is down, a job that emits stops after 1 MiB of results.
- A worker's first put of over 320 KiB waits for its save, so also for disks that hang. A run that maps 100 MB from the cache on disk takes about 6 ms more.
- A retirement beside a bank with syncs of 2 to 5 s takes 40 to 111 s, where it took 12 to 71.
- An edit of a Python module that a worker has yet to import fails the running job, clearly.
- A Python client under Slurm that has not read the cluster's `env` waits for a worker, and warns, where it used to ship.

## At 52346ea8

Measured as before, but the host was short of cores in two of the three runs after, and in none of those before. So the range is given too.

| `allback bench` | before | after | times as long |
|---|---|---|---|
| `search` | 7.43 s | 8.42 s (7.85 to 12.35) | 1.13 |
| `search` with large tables | 8.38 s | 9.43 s (8.00 to 9.92) | 1.13 |
| `chain` | 0.119 ms a hop | 0.149 (0.112 to 0.150) | 1.26 |
| `relay` | 0.366 ms a hop | 0.526 (0.382 to 0.583) | 1.43 |
| `prove --shared` | 6.08 s | 6.21 s (6.15 to 6.25) | **1.02** |
| `uts` | 0.91 s | 1.45 s (1.32 to 1.81) | **1.60** |

They took 18% more processor time. Some things that worked no longer do:

- A notebook's job is [refused](bugs/notebook-state-stayed-behind.md) if it has changed a module in a way that cannot travel, until that is named in `__stays_behind__`.
- A Python prompt in an environment with `allback` takes 0.1 to 0.4 s more for large imports of your own.
- Under `up --tls`, no worker of your own can use `sudo` or another setuid program. `credentials --add` needs a cluster with `--tls`.
- `restore` leaves out symbolic links, and fails if one may have stood for data.
- A module that `--program FILE.py` ships no longer finds the data beside its original.

## At 4f1887ad

Measured as before, on 32 cores that nothing else used.

| `allback bench` | before | after | times as long |
|---|---|---|---|
| `search` | 7.40 s | 8.76 s | **1.18** |
| `chain` | 0.126 ms a hop | 0.120 | 0.95 |
| `relay` | 0.386 ms a hop | 0.443 | **1.15** |
| `prove --shared` | 6.05 s | 6.13 s | 1.01 |
| `prove --depth 8` | 7.90 s | 8.09 s | 1.02 |
| `uts` | 0.78 s | 1.19 s | **1.52** |

They took 23% more processor time. These costs are from single runs on a busy machine:

- A job that cancels nested scopes all the time is paused now and then, and loses about a tenth.
- A Rust result under `tag`, `flatten` or `untagged` takes [20 to 100 times as long](bugs/renamed-field-under-a-tag.md) to read.
- A script that [sets a variable of its task's module](bugs/script-settings.md) has its job shipped, or refused if it cannot be.
- Python workers get `PYTHONHASHSEED=0` unless it is set. More kinds of edit fail a running job, clearly.
- `status` can count one table that is not short, for 2 s after a worker has left or an election, and longer while another bank is down.

## Formats

The protocol is version 11, and a replica's folder version 8. An older folder is refused. Each bug's page has its other costs.

## The fixes of 6b514bc1

This is e575fa8f against 6b514bc1: in turns, three runs each, on 32 cores, with `--workers 8 --banks 2 --replicas 3 --slots 256 --seed 22`. Every count was exact.

| `allback bench` | before, s | after, s | times as long, by medians |
|---|---|---|---|
| `search --tasks 5000000 --depth 1000 --task-ms 0.5 --tables 750 --table-bytes 10KB..500KB` | 8.50, 9.41, 9.51 | 9.04, 9.81, 9.30 | 0.99 |
| the same, with `--kill-workers-every 2s --kill-leaders-every 3s` | 8.38, 9.28, 9.51 | 8.52, 9.51, 11.30 | 1.02 |
| `uts --tree T1L` | 0.96, 0.96, 0.91 | 0.99, 1.14, 1.17 | **1.20** |

The machine's host grew busy, more so during the later runs. Only the first pair was quiet, and there the three took 1.06, 1.02 and 1.04 times as long. `relay --depth 15000` did not end in 60 s under either commit.

A model that tested the fixes saw two more costs, once each. Ten failing Python tasks that import sympy took 38 s against 8, since a process now ends after a failed run. Pins were 18 times slower beside clients that kept unpinning.

### With the fixes for room, blame and wide tasks

This is ee73bf8b against 6b514bc1, measured in the same way. Every count was exact.

| `allback bench` | before, s | after, s | times as long, by medians |
|---|---|---|---|
| `search` | 8.96, 8.01, 10.17 | 9.43, 9.39, 10.00 | 1.05 |
| the same, under kills | 9.07, 8.36, 9.74 | 9.44, 8.89, 11.10 | 1.04 |
| `uts` | 1.00, 1.02, 0.91 | 1.04, 1.09, 1.25 | **1.09** |

The host was busier in each of the runs after, so the searches neither show nor rule out a cost of 5%. A task of `uts` takes 209 ns of processor time against 196.

## At cef4c4aa

The method is the same, with five runs each, and `allback bench latency --jobs 1000` besides. Every count was exact. The figures are medians and ranges.

| | 6b514bc1 | cef4c4aa | ratio |
|---|---|---|---|
| the search, s | 8.59 (8.19 to 8.73) | 8.55 (8.30 to 9.85) | 1.00 |
| under kills, s | 8.74 (8.59 to 8.95) | 9.27 (8.60 to 10.44) | 1.06 |
| `uts`, s | 0.96 (0.92 to 1.02) | 1.06 (1.03 to 1.15) | 1.10 |
| from the last task to the verdict, ms | 2.76 (2.50 to 3.03) | 3.53 (3.28 to 3.88) | 1.28 |

The three slow runs under kills lasted long enough for a third kill of a leader, so that ratio is not sure. The later verdict is probably [the second sync](bugs/damaged-ends-rolled-a-bank-back.md), which we did not time alone.
With syncs of 120 ms, a model that tested the replicas saw a failover take 1.4 s in place of 0.7.

## From bb87b84a to d08d8a5d

Release builds ran in turns, three times each.

| | bb87b84a | d08d8a5d |
|---|---|---|
| The rig's share of busy slots, % | 92.3, 91.8, 91.6 | 90.4 on a busy host, 92.4, 91.4 |
| 500 hops of `relay`, s | 4.5, 7.6, 3.8 | 7.8, 4.8, 7.2 |
| Its tables are freed | at once | after about 2 s |

A put that waits now takes one more log entry. But `relay` has two speeds in every build, a half apart, so three runs cannot show that cost. We guess that they depend on the job's home.
