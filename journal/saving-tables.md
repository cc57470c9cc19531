# Saving and repairing tables of their real size

Three things were known to be wrong: a table was [lost before its repair began](bugs/lost-before-repair-began.md), one
[hung disk](bugs/hung-disk-blocked-puts.md) stopped every put that met it, and one task took over 75 s to put 6.5 GB. Unless
it says otherwise, a figure here is from 16 three-core VMs with one worker each, TLS and fsync. Their network is tunnelled, and the tunnels use the VMs' cores.

## All copies at once, not a chain

We expected the sender's link to be the limit, so that two remote copies would take twice as long as one, and meant to pass the bytes
down a chain as HDFS does. Plain TCP on four VMs ([`plain.py`](../bench/fleet/plain.py), 500 MB, synced) said otherwise:

| from one VM, three times | to `a` | to `b` | to both at once | to `a`, which passes it to `b` |
|---|---|---|---|---|
| seconds | 4.9 to 5.4 | 5.1 to 5.2 | 5.2 to 5.3 | 5.0 to 5.6 |
| and from another | 2.3 to 2.6 | 5.1 to 5.6 | 5.2 to 5.7 | 3.4 to 4.5 |

The limit is on each pair of machines: one VM later sent 220 MB/s to one peer, and 920 MB/s to six. So the chain was not built. It would
win where a machine's own card is the limit, and there a put takes twice as long as one transfer. It would also hide which of two disks is the slow one.

What was left to gain was small. The table is hashed on four threads before the first byte leaves, and a disk takes the next chunk while it writes the
last and syncs those before. Saving 500 MB three times took 3.06, 3.27 and 3.12 s, and one plain transfer and sync 2.7 to 3.15 s.

## A copy that lags gets a spare

A timeout cannot tell a hung disk from a slow one, and giving up a slow one is wrong when it is the only one in its failure domain. So
nothing is given up. A spare is started when a copy has not moved for 2 s, or has more than twice as long to go as another remote copy took, and the first
to finish counts. The putter's own disk is no yardstick, since it is always quickest. Spares add load just when there may be too much, so a put that has
more slow copies than it needs starts no more.

| `tables`, 12 GB of 10 to 200 MB, 16 lanes; two of the 16 disks held to 15 MiB/s; one run each | seconds |
|---|---|
| before | 156 |
| with spares | 32 |

## Placing copies by load: no gain

Home knows how many bytes it has sent each machine's way, and slow machines have more under way, so the least busy of three disks should be a
better choice than any one. It is [in the lab](../lab/saving), because we could not measure that:

| `tables`, MB of new tables a second | at random | least busy of three | the code before this round |
|---|---|---|---|
| 30 GB, 48 lanes | 725, 656 | 720, 670 | 621, 729 |
| 60 GB, 64 lanes | 791 | 796 | |
| two slow disks | 383 | 423 | 77 |
| three links held to 60 or 100 MB/s | 329, 190, and under 315 when it was stopped | 284, 328, 290 | |

Half of a machine's traffic is reads, which this does not steer, and spares already take care of the worst. With equal machines the limit
was the processor: 70 to 75% of the three cores were busy or stolen. By `top`, the tunnels took nearly half of that, the benchmark's tasks three tenths, to make and check the bytes, and the store a quarter.

## A writer spools

A copy that fails must be made again from its first byte, so a stream has to be kept somewhere until all copies are safe. It could be kept
on the copies' own disks, and a failed one be filled from the others while the stream waits. That saves a local write and overlaps making with
sending, but it is a second protocol, with its own recovery, for a length that nobody knows when room is reserved. We did not build it. A writer
fills a nameless file and hashes as it goes, and from there on a put is the same for memory, a file and a writer.

Its `write` never fails. An `io::Error` would pass through the task's `?` and be charged to it, though the disk is at fault. `put` reports it instead.

## Overlapping a task's puts

The design allowed `put` to return a reference at once, and the task to end only when the bytes are saved. But a reference can leave a run before
it ends, through `cx.kept`, and another task could commit it. Small tables meet that by holding back the worker's commits, which for 500 MB would be
seconds. So there are two calls, and no reference between them. That needs the task to be written differently, so it is a feature and no gain
of the same program. A plain `put` only lends its slot to another task.

`library` with 63 tables of 10 to 200 MB, 7.0 GB in all, put them in 84.6 s one after another, and in 35.0 s with `--pending-puts 3`: one run each on 30 four-core VMs.
The task may have run on different machines, whose links differed by a factor of two.

## Repair without a rate

Each bank used to order 100 MB of repairs a second: 45 s of grace and then ten minutes for a tenth of a fleet that holds 200 GB. Any fixed rate is too slow
for a large fleet and too fast for a small one. Now a disk takes part in one large repair at a time, which scales with the fleet and
leaves a slow disk less to do. The grace fell to 10 s, which still covers a restart. What it costs is a fourth copy, until the table is freed, when a
machine is back after longer than that.

With 80 workers on 16 VMs running the customer's job, the two machines of one failure domain were killed. Of 73 tables and 19 GB, 33 lacked a copy,
and none did 20 s later. The job ran at about 1,600 tasks a second meanwhile, of the 1,630 that its 70 slots allowed.

## Erasure coding won on speed, and is not in the runtime

[`lab/erasure`](../lab/erasure/src/main.rs) keeps a table both ways with the same code for the network, the hashes and the disk, and no TLS. The code is
Reed-Solomon from `reed-solomon-simd`, four shards and two of parity. Both survive any two lost disks. On 20 four-core VMs:

| | three copies | 4 + 2 |
|---|---|---|
| bytes on disks; sent by a put | 3; 2 times the table | 1.5; 1.25 times |
| save 500 MB, from three machines | 5.5, 5.8, 5.5 s | 1.5, 1.6, 1.7 s |
| read it | 4.8, 3.3, 4.4 s | 1.3, 1.3, 1.3 s |
| read it with a disk lost | 4.9, 3.5, 4.3 s | 1.6, 1.7, 2.0 s |
| make anew what that disk had | 5.8, 2.6, 3.0 s | 1.7, 1.8, 2.2 s |
| tables of 250 MB a second, each saved and read twice, on all machines at once; twice in turns | 5.4, 5.3 | 9.2, 9.2 |

We expected coding to pay for its space with time, and were wrong. Some of its lead is not the code's: this network limits each pair of machines, and
shards use five or six pairs where copies use one or two. Copies could be read from three disks at once, too. By bytes alone the last row
would gain 23%, not 70%. The arithmetic itself hardly shows.

Three copies stay all the same, for now:

- Shards need six failure domains to keep the promise that any two can be lost. The guide's fleet has three zones, and a laptop three workers. So copies
  would be needed anyway, and for small tables too, and there would be two ways to place, read, audit and repair.
- A lost machine has a shard of twice as many tables, and each must be read whole, so its repair moves twice the bytes.
- No worker could read a table from its own disk.

None of these outweighs the figures for tables of this size on a large fleet, and we did not have the time to build and test a second path. It is the
likeliest way to the 14 tables a second that [we miss](../docs/performance-fleet.md#saving-and-repair). The cheaper first step is to read a table from all its copies at once.
