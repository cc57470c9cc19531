# One sync for a write

We tried this, and went back to [two syncs always](#two-syncs-always).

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

## Two syncs always

That price was [a loss that nobody is told of](bugs/damaged-ends-rolled-a-bank-back.md), so the second sync came back: first for writes of under 125 ms, and then for all. The thread is gone, and a fast disk pays nothing new.

The question was whether P5 bears writes of 500 ms. A first trial said so: with a leader and a worker killed together, the task ran again after 4.5 s, where it had taken 3.3 s.
**That was too hopeful.** An end-to-end test of the same, with disks that turn slow just then and a worker that has just joined, took 6.3 s. It had two causes.

| cause | remedy | that test, one run |
|---|---|---|
| A candidate allowed only for the writes that its disk had shown so far, and so could give up on votes that were being saved. | It always allows for two writes of 500 ms, while some disk is writing. | 5.5 s |
| An election is three writes in a row. Only then did the 1.8 s begin that a worker gets to call after a cut. | What an election has waited for disks counts toward those, since a majority had answered before. A hello that waits at the new leader now renews its lease in full. | 3.4 s |

Not built: to sync a record's note beside the next record saves at most one sync of waiting, for a second thread. To leave out the note for a vote would need a proof of its own.

**What it costs** with every sync slowed to 240 ms, on real processes of one bank with three seats, in five runs each on a busy machine. d30d071b was optimised, and this build was not.

| | d30d071b | two syncs |
|---|---|---|
| a leader and a worker are killed, until the rerun | 3.5 s | 3.0 to 3.5 s |
| that rerun's end, until the verdict | 0.5 s | 1.8 to 1.9 s |
| the same, if the task ends at once (one run) | 1.7 s | 2.9 s |

The simulator draws each write's time from between a fifth of a limit and all of it. This is the longest time with neither a task nor a verdict, in 15 seeds each:

| | writes of up to 250 ms | of up to 500 ms |
|---|---|---|
| every leader loses its power, with one bank; with three | 2.1 s; 2.0 s | 4.2 s; 3.3 s |
| every replica does | 1.7 s; 1.4 s | 3.5 s; 3.0 s |

So P5 holds at its floor, with less to spare. Real processes were not tried there with several banks, or under load.

## The floor

Halving does not bring a verdict within 5 s if a sync takes 3 s, and nothing carries 1 MB over 0.25 MB/s three times in 5 s. So P5 counts a sync of over 250 ms, or a link of under 2 MB/s, as a fault that has not ended.
`slow_disks.rs` and `slow_links.rs` among the end-to-end tests demand the right answer below that floor, and the 5 s just above it. In the simulator, with writes of up to 250 ms and of up to 500 ms, a leader and a worker lose their power together, and P5 holds.
