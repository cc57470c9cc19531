# What a lone job pays for the service's features

These runs were made on the way to [5ad6e15e](unlanded-work.md), and were not repeated after its port.

Since 6b514bc1 allback has gained owners, kept slots, [cost](cost.md), sticky keys, pools and [unique table ids](table-ids.md). None of them was to slow the main job.
Then [a run against fac8da89](rates.md#at-1d1a2d13) found `scatter` up to a quarter slower, and the banks' time for a task of the 10 ms search at 71 to 81 µs in place of 31 to 33. How much of that do these features cause?

**They cost `scatter` 5 to 13%, and that has not been won back.** The searches' rates moved by −9 to +4%, about as much as they differ from run to run. Most of the banks' extra time in the 10 ms search is older.

## Against 6b514bc1

Each is `taskset -c 0-15 allback bench ... --workers 8 --banks 2`, with [the usual flags](earlier-figures.md#rates) and seeds 9701 to 9703. The commits ran in turns on a quiet 32-core VM, with no warm-up. Every answer was right.

| | | thousand tasks a second | banks' µs a task | workers' µs a task |
|---|---|---|---|---|
| `search`, 10 ms | 6b514bc1 | 47.3, 41.9, 41.2 | 39, 72, 63 | 98, 98, 92 |
| | 1f3485d6 | 46.1, 41.5, 42.9 | 46, 79, 78 | 101, 97, 97 |
| `search`, 0.5 ms | 6b514bc1 | 246, 242, 264 | 7.4, 7.5, 6.8 | 50, 51, 46 |
| | 1f3485d6 | 234, 246, 241 | 8.0, 7.5, 7.7 | 52, 49, 50 |
| `scatter` | 6b514bc1 | 759, 729, 781 | 7.0, 6.9, 6.5 | 3.8, 3.8, 3.6 |
| | 1f3485d6 | **658, 689, 729** | 7.7, 7.5, 7.1 | 4.1, 4.1, 3.7 |
| `uts` | 6b514bc1 | 72,900; 72,600; 77,200 | 0.02 | 0.17, 0.17, 0.16 |
| | 1f3485d6 | 72,900; 64,700; 74,700 | 0.02 | 0.18, 0.18, 0.16 |

[Other seeds on another VM](rates.md#against-6b514bc1) had the searches level, and `scatter` 2 to 8% slower.

In each turn of the 10 ms search the newer banks took 11 to 22% more time for a task, and logged 4 to 10% more tasks. We have not traced that.

## The banks' time in the 10 ms search

It swings by a factor of two within one build. With seed 9701, 6b514bc1 took 39 µs, and then 79 in a second run under `perf record -F 499`. 1f3485d6 took 46 and 47.
So the two profiles happen to compare a dear run with a cheap one, and say little about the commits.

| samples | 6b514bc1, 79 µs | 1f3485d6, 47 µs |
|---|---|---|
| consensus threads, in the kernel | 6,288 | 3,353 |
| consensus threads, in allback | 3,613 | 2,117 |
| disk threads, in the kernel | 3,889 | 1,997 |
| main threads of replicas and workers, in the kernel | 6,711 | 5,762 |
| the same, in allback | 8,188 | 6,933 |

In both, the top symbols are the kernel's `finish_task_switch` (16%) and `_raw_spin_unlock_irqrestore` (9 to 10%). The bank's dearest function, `vet`, has 0.3%.
The time goes to waking threads and syncing the log, which is paid for each entry, and not to applying tasks. The dear runs also had 2.4 to 2.6 million context switches against 2.0 to 2.1, and logged 417,000 to 460,000 tasks against 354,000 to 370,000.
That points to more and smaller entries, perhaps from workers that run dry and commit at once. We did not count entries, nor find the change since fac8da89 that began it. Those are the next two steps.

## What each task now does

We found these by reading the changes.

| work | what we did |
|---|---|
| A ready queue looks up the owner and the job whose turn it is, and records the turn. | A lone job skips that since 2d3e3c94. |
| A queue's length is looked up, to bound the search for a heavy job's task. | Since that commit it is skipped while nothing is contended. |
| A table's id is encoded in 9 or 10 bytes, where it took about 3. Each task of `scatter` has two. | Left. Eight fixed bytes should decode faster, but would change every encoding and lengthen jobs' ids. |
| A bank counts each worker's tasks by job, in a second map beside that of their sizes. | Left. One map for both would change the stored state. |
| A worker's meter puts each run in a hash map, and takes it out. | Left. It could live beside the run's other state. |
| A payload with tables is checked for a seal. | Left. It takes two multiplications. |

Settings and sticky keys cost a plain job only looks at empty maps and fields. `Task` has no new field, since a sticky key is in its history.

## What two changes gain by themselves

This is `scatter` on another quiet VM, in turns, with seeds 9711 to 9714.

| | thousand tasks a second | banks' µs a task |
|---|---|---|
| 86b67579 | 707, 651, 686, 715 | 7.2, 7.8, 7.5, 7.2 |
| 2d3e3c94, which adds the two shortcuts | 706, 694, 734, 718 | 7.4, 7.4, 7.0, 7.1 |
| the same without the offset in `Ledger::open_unique` | 717, 744, 749, 775 | 7.2, 7.0, 6.9, 6.7 |

The shortcuts raise the median by 2%, which lies within the first row's range, so no gain is shown. 1f3485d6 has them.

Short table ids gain 2 to 8% in each turn, and 5% at the median. So the long ones explain about half of the loss. That build was only a measurement: with short ids, two clusters would give one id to different tables again.
A commit or a frame could instead list its tables once, and have tasks name them by index. We have not tried that.

## Wrong guesses

- We looked for work in each entry that grows with the tasks held, since nothing done for one task could take 40 µs. We found none.
- A test build's profile of `scatter` showed `Identity::can_run` (1.9%), `HeldTasks::get` (1.3%) and `Task::with_wishes` (1.0%), and we took them for new. The first two have not changed, and the third was `with_extra_slots`.
- In that profile, 5% was the sweep of old restart tokens, which earlier tests had left on that machine.
