# Workers that leave

**The problem.** Twelve workers held 200 tables, and were replaced three at a time by SIGTERM. Each exited with 0 within half a second, 74 tables were lost, and the job hung.
So did `bench weather --kinds churn`. The guide warned of it, but an autoscaler reads only the exit code.

**The rule.** A leaving disk's copy can be read, but does not count. The [repair](saving-tables.md) that was there does the copying. The worker [lists its tables](../crates/worker/src/hand_over.rs)
to their homes until each is [released](../crates/catalog/src/placer/leaving.rs) or freed.

## Options

These were weighed on paper. Only the last was built.

| | |
|---|---|
| The worker pushes its folder to others. | A second way to copy. It knows neither who else leaves, nor which tables are in danger. |
| It asks every bank whether any record still needs its disk. | A bank that is down holds up workers that have none of its tables. A put that has saved here, and has yet to tell home, is in no record. |
| Leaders only remember who leaves. | After an election, a worker that was released counts again, and the remaining holders are released on its strength. |
| Home strikes the disk from each record. | Safe, but it logs a change for each table, and a fleet that comes back with its folders looks as if it had one copy of everything. |
| **Home logs that the worker leaves, and releases table by table.** | One change for each worker and bank. The log orders the leavers, so the last holder sees all the others as leaving. |

- **The disk closes only after the last task.** With three disks, the leaver's own puts have nowhere else to go. A copy that lands after the last list is refused, so none is acknowledged and then forgotten.
- **With too few disks, fewer copies do,** down to one. Otherwise every restart in a cluster of three would take 30 s and fail. But not within 2 s of a disk's joining or notice: when a whole fleet is replaced,
  the first newcomer would get the only copy of everything.
- **The last workers wait out their time and fail,** since their successors may be seconds away. After `allback stop` they go at once.
- **`allback drain --wait` asks the homes,** since a worker is gone too if it was killed. A drained worker that its supervisor restarted would take new copies, so ours are told by an exit code not to.
- **A drained worker has no deadline for its copies.** It used to exit with 1 when its time was up, and came back to take tasks. To exit with the drained code instead would have told its supervisor that the folder is not needed.
  No signal says that the machine is about to go, so it now gives up only its tasks, and stays.

## How fast

Three workers leave at once, and three others take every copy. The ten processes share four cores and one disk of a busy machine, in a test build. The plain copy is `cat` of each folder into one file, with an fsync.
One run each, by `how_long_a_whole_fleet_takes_to_hand_over`.

| tables | from the signal to the last exit | a plain copy |
|---|---|---|
| 32 of 1 KB | 0.20 s | 0.01 s |
| 96 of 2 MB | 0.90 s | 0.66 s |
| 2 of 200 MB | 1.74 s | 1.19 s |
| 20,000 of 1 KB | 4.48 s | 0.21 s |

Large tables take 1.4 to 1.5 times a plain copy. Small ones are far from it, at 13,000 copies a second. Home orders repairs once in 50 ms, and a disk took part in 8 at once: by that arithmetic the last row would
have taken one to two minutes. A disk now takes 256 while a worker waits, and more for tables that have fewer copies, which go first. To move whole packs would be quicker still, but is a second mechanism.

The replacement at the top of this page, with Python workers, now loses none of its 200 tables. Each three leave in 0.7 to 1.0 s, and all twelve at once in 1.9 s.
`bench weather`, over its bound: `churn` hung, and takes 1.09 and 1.10 (seeds 2 and 3). `notice` took 1.10, and takes 1.07.

## What went wrong

- **Seed 204 of `allback-sim --turnover` lost a table.** Its worker had just moved to another bank, and the old one still listed the disk. Only the new identity was leaving, so the disk was released on the strength of itself.
  Now every identity under which the disk is listed is marked, and 2,000 seeds passed. One that is listed only later is like a worker that has died and is not fenced yet: its copies count for those seconds.
- **Two ranks of traffic were too few.** Signals come milliseconds apart, so a table's repair has often begun before its last holder has notice, and would have made way for all else. So every copy for which a worker waits ranks with small reads.
- **After a `stop`, workers first exited with 0.** But a stop can be called off, and a machine that got notice just then took five of five tables with it. Exit code 0 now has one meaning: the folder is not needed.
- **`drain --wait` asked only about the disks of live workers,** and so cleared a host whose dead worker had the only copies. A disk without a worker has no known host, so it now counts as on every one that is drained.
- **It then went by a list of disks that was up to a tick old,** as [`status` once did](bugs/short-count-lagged-a-tick.md). A bank now says "not yet" while it lists a disk whose worker it has lost. Another bank's loss still takes a moment to reach it.
- **At first only a join began the 2 s before fewer copies do.** The outside check saw 19 tables released with two copies, by the logs 30 ms before three new disks joined. A notice now begins them too.
