# One sync for a write

This now holds [only for writes of over 125 ms](bugs/damaged-ends-rolled-a-bank-back.md).

## The problem

Each write to a log waited for two syncs in a row: the record's, and that of a note of where the log ends. The note tells [a damaged last record from a torn one](bugs/damage-before-a-power-loss.md).
It cost 0.19 ms a commit on a fast disk, and doubled every wait on a slow one.

## Options

| | |
|---|---|
| Sync both side by side | A note that gets ahead of its record makes a tear look like damage. One power loss could then blank every replica. |
| A checksum in each sector, and only a sector of zeros counts as torn | It catches flipped bits, but not a lost end. And a disk that tears into other bytes would again blank every replica. |
| Sync the note when the log is idle | Under load that is never, and on a slow disk the next write waits for it. |
| **A thread syncs the note, at most ten times a second, if the bank has other seats** | chosen |

## Why nothing is lost

The note is still written before the acknowledgement, so it is whole after any kill. It lags only after a power loss. A broken record that another follows, or that the note covers, is damage as before.
What changes is damage to the records of the last 0.1 s before a power loss. Those are dropped, with a warning if any of their bytes are left, and the disk is then an old one.
A replica whose machine has restarted has no vote until it has caught up, or every seat has answered a roll call. `models/src/restart.rs` shows that this bears a minority of old disks, which is all that P7 promises for damaged ones.

`crates/replica/tests/power_loss.rs` does it on real folders. Only two of three disks have the confirmed entries, every note is put back, and one of the two logs is spoiled, zeroed or cut. All three replicas then apply every entry.

**The price** is beyond P7. If such damage strikes most disks in one power loss, the bank used to wait and name the files. Now it is rolled back by that 0.1 s, and halts only if somebody remembers more.
A bank of one seat has nobody to make up for its disk, and keeps both syncs.

## What it gained

The median time to a verdict in `bench latency`, with three replicas on 4 cores of a busy machine, in three runs each. Before is a release build, and after a test build that also [waits for a checksum](agreement.md#a-leader-that-differs).

| | before | after |
|---|---|---|
| folders in memory | 0.36 to 0.49 ms | 0.63 to 0.69 ms |
| on a fast virtual disk | 0.87 to 0.97 ms | 0.87 to 0.91 ms |
| so the disk costs | 0.5 ms | 0.2 ms |

## The floor

Halving does not bring a verdict within 5 s if a sync takes 3 s, and nothing carries 1 MB over 0.25 MB/s three times in 5 s. So P5 counts a sync of over 250 ms, or a link of under 2 MB/s, as a fault that has not ended.
`slow_disks.rs` and `slow_links.rs` among the end-to-end tests demand the right answer below that floor, and the 5 s just above it. In the simulator, with writes of up to 250 ms, a leader and a worker lose their power together, and the verdict is in time.
