# A frontier on disk

**The problem.** A breadth-first or best-first search keeps a whole level waiting. At 2 GiB, some 30 million small tasks, the bank [failed the job](stalls.md#the-frontier).
With a priority for each task, as a best-first search has, that was under 4 million, since each level of the queue takes 512 bytes.

## What goes to disk

| option | |
|---|---|
| Each replica pages its packs out by itself | The books would not change at all. But only tall levels are packed, so it does nothing for a priority each, and every snapshot would still copy the whole frontier. |
| An embedded key-value store | Sorted for free. But it has threads and files of its own, which neither the simulator nor a forked child can have, and snapshots would need a second way to travel. |
| Workers put their worst tasks in tables | No bank would know their priorities, and a lost table would lose accepted tasks. |
| **Sorted runs in volumes** | The textbook external priority queue, on what [the marks of goals](goals.md) had brought already. |

Only the last was built. When too much waits, one entry takes up to 32,000 or so of the largest job's worst tasks and writes them, best first, into one volume. Memory keeps only the
rank of each run's next task. Whenever a job's best task in memory is worse than that, the runs are merged for some hundreds of tasks. So the order is exact, which a test holds against a sorted list.

We first thought of reading a block of a run at a time. With random priorities all runs overlap, so a block of each would be in memory at once, and would be written out again.

A best-first search reads the beginning of every run, and might never reach the end of any. So once more than half of the bytes have been read, the most worn run is taken back whole.

## Their credit

A verdict needs all credit back, and reading a billion tasks only to drop them would take minutes. So their shares of their job and scopes are in [holdings](holdings.md), and a spill keeps the *sums* of their shares of tables in a
[`Bundle`](../crates/credit/src/bundle.rs). Cancelling gives all that back and deletes the files unread. `explain` and the simulator's audit read the sums too, and a
write-off [reads no shares at all](removing-banks.md#a-running-balance-after-all).

A scope that has an eighth of a volume's tasks gets a run of its own in it, and sums of its own, so it is dropped in the same way. A search may have millions of small scopes, so those share
a run and its sums. Their cancelled members are passed over when their turn comes. If they are a quarter of the tasks, or may have tables, the [others are sifted out](bugs/small-scopes-on-disk.md) before that, and what is left of the sums
is given back.

## A disk that fills

A replica cannot refuse a committed entry, so the job must fail *before* the disk is full, and a follower's may be the smallest. Each replica therefore tells the others when it is
short of room, in the greeting that they exchange anyway. The leader fails a job only if the volumes grow meanwhile: one that is working its frontier off does no harm.

Volumes leave memory with the next snapshot, and those of small tasks grow several times as fast as the log. So they now bring a snapshot forward, and the log waits for a disk that is 1 GiB behind.
A replica that is sent a snapshot has its sender pause while 64 MiB wait for its disk. We added that on suspicion, for the peak in the last row below, and the peak did not move: most likely it is the
log that a leader keeps for a replica that is behind. The pause stays, since a network can be much faster than a disk, but no test has such a disk.

## Measurements

A breadth-first search of tasks with 500 bytes of ballast, on one bank of three replicas with `--frontier-mb 64`, in the dev profile on a 32-core VM with a load average of 100. Once the frontier has grown, a
follower's folder is deleted, and when it has caught up, the leader and a worker are killed. Every answer was exact. Memory is the most that any replica had of its own, without the pages of files.

| leaves | counted in memory | on disk | a replica's memory | longest turn on a core |
|---|---|---|---|---|
| 500,000 (one run) | 30 MiB | 246 MiB | 295 MiB | 36 ms |
| 2.5 million, as it grows (two runs) | 30 to 34 MiB | 1,076 to 1,096 MiB | 265 MiB | 47 to 54 ms |
| the same, while a blank replica catches up | 31 MiB | 1,341 to 1,343 MiB | 561 to 568 MiB | 54 to 58 ms |

By the clock, the longest turn was 321 ms on that machine. The files were in the kernel's cache throughout, and up to 1,193 MiB of them counted as resident. Reading from a cold disk was not measured.

`search` and `scatter` never spill, and pay a few comparisons for each entry. They were not timed with and without this change.

## The rules in full

- **Cancelling a job does not read its tasks on disk.** Cancelling a small scope may read all of its job's files.
- **What waits on workers cannot go to disk,** so they keep about a quarter of `--frontier-mb` between them, or two tasks for each slot if that is more.
- **Nor can** children that are not yet accepted, open scopes, and a job's next task of each type.
