# The replica's log

**The problem.** A hop between banks is two rounds of Raft and must take under 2 ms, so the time of one sync matters
most. A bank must also take 150 MB/s of entries, and damage must be refused, never skipped.

**The options**, each writing one record and syncing it, in turns, on ext4 on a virtual disk of a shared 32-core
machine. Medians of 400 syncs (60 at 1 MiB), in microseconds:

| | 256 B | 16 KiB | 1 MiB |
|---|---|---|---|
| `redb` 5.0 | 225 | 628 | 8,419 |
| `fjall` 3.1 | 110 | 369 | 2,886 |
| a file, appended to | 168 | 363 | 4,459 |
| a file, after `fallocate` | 109 | 302 | 4,226 |
| a file, overwriting zeros | 107 | 141 | 1,618 |
| `O_DIRECT`, appended to | 213 | 250 | **594** |
| `O_DIRECT`, overwriting zeros | **104** | **123** | 868 |

The libraries ran with their default settings; `raft-log` was not measured. We had guessed that `fallocate` would be as
good as writing zeros. It is not: the first write to each block still has to be journalled.

**What we chose.** Our own segments, since the best library took three times as long at 16 KiB and five times at
1 MiB, and would write every entry a second time when it flushes. They combine the last two rows: a small write that
passes the end of the file takes 256 KiB of zeros along, and a large one just appends.

- One sync is one record, with a checksum, starting on its own block. So only the last record can be torn, and no
  write touches a block that holds confirmed data.
- A broken record with another anywhere after it is damage. Each record also says how long the previous segment was,
  and which snapshot counts, so a missing or shortened file shows.
- A damaged log is set aside whole and the replica starts blank. Its good prefix would be usable, as an old disk, but
  then the bank could not count it among the lost ones when it decides whether it may restart.
- From inside, a flipped bit in the very last record looks like a torn write, and a lost end like no loss. So a small file
  [notes where the log ends](bugs/lost-end-of-the-log.md).

**Memory.** The log is never read back while running. A replica keeps the last 32 MB, and a leader up to 256 MB (or
twice the snapshot) for a replica that lags. Snapshots are not kept in memory either: a replica that is further behind
gets a fresh one. A follower with 256 MB still to apply takes no more entries until that shrinks.

**Measured** with `cargo run --release -p allback-replica --example replicate -- DIR --tls`: three replicas on that one
disk, over loopback with TLS, with no state machine. One run each, beside other work on the machine.

| | load average 10 | load average 65 |
|---|---|---|
| propose to apply, 200 B, median | 0.60 ms | 1 ms |
| the same, 16 KiB | 0.65 ms | 0.51 ms |
| entries of 64 KiB, 1 MiB, 16 MiB | 259, 280, 266 MB/s | 208, 210, 265 MB/s |
| elections caused by that load | 0 | 0 |
| leader stopped, to a new leader | 23 ms | 44 ms |
| reading the disk, then regaining a seat | 191 + 54 ms | 193 + 39 ms |
| restart of all three, to all seated | 12 + 46 ms | 30 + 16 ms |

With snapshots of 1.2 GB it took 187 to 398 MB/s, still without an election, and a blank replica had its seat in 3 s.
An idle replica process wakes 37 times a second, and a leader 70.

**The weak spot.** A start reads the whole log and snapshot on one thread: 0.2 s as a rule, but one replica took 11 s
with a 1.2 GB snapshot and the log that goes with it.
