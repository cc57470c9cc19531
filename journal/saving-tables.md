# Saving and repairing tables of their real size

Three things were known to be wrong: a table was [lost before its repair began](bugs/lost-before-repair-began.md), one
[hung disk](bugs/hung-disk-blocked-puts.md) stopped every put that met it, and one task took over 75 s to put 6.5 GB. Unless
it says otherwise, a figure here is from 16 three-core VMs with one worker each, TLS and fsync. Their network is tunnelled, and the tunnels use the VMs' cores.

## All copies at once, not a chain

(A large table now [leaves its worker only once](saving-in-parallel.md).)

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

## Reading from all copies, on several threads

`tables` carried half of what plain TCP did, on machines that were half idle. `perf` on ten four-core VMs showed why. The store's one thread took 0.73 of a core on
average, so it was the limit whenever a machine had more than its part of the traffic, which at random is often. We had expected TLS and hashing to be what it did. They were a fifth. Two fifths went into
getting fresh pages for the cache's files, and as much again, on other threads, into fresh pages for saved copies: these VMs give free memory back to their host. And each read drew one source,
however busy that was.

So a large table now comes from all its saved copies at once. Each is asked for a few chunks at a time, and for more as it delivers, which moves the load to whoever has room without anybody knowing
who that is. Fixed thirds would have made every read as slow as the slowest of three. And transfers of over 1 MiB run on up to four threads, which start with the first of them. Making
the whole store multi-threaded is one line, but would give three more threads to each of 50 workers on a machine, though most jobs never need them.

| `tables` with 40 lanes on ten four-core VMs, tables a second | before | from all copies | and on several threads |
|---|---|---|---|
| 40 GB, one run each in this order; plain TCP carried 510 MB/s a machine | 2.41 | 2.60 | 2.88 (with the whole store on three threads) |
| 25 GB on other VMs, two seeds in turns; plain TCP carried 369 MB/s | 1.92, 1.96 | | 2.28, 2.23 |

On 50 machines that raised the part of plain TCP's rate that we carry from 52% to 62%, but the VMs were slower, and 9.0 tables a second [misses the target](earlier-fleets.md#saving-and-repair).
The middle of that run carried 80%. The rest is the tail: each lane has five or six tables of random sizes, and the unluckiest goes on alone. A table costs 12 core-seconds there, tunnels included, so 14 a second
would need over four fifths of every core.

We did not try writing copies past the page cache. It would save half of the fresh pages, but every read would then go to the disk. Two connections to one peer saved 400 MB in 55% of the time of one, and four in 53 to 99%;
those runs were not in turns, and puts still use one.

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
leaves a slow disk less to do. The grace fell to 10 s, which still covered a restart, and is [now gone](repair-at-once.md). What it costs is a fourth copy, until the table is freed, when a
machine is back after longer than that.

With 80 workers on 16 VMs running the customer's job, the two machines of one failure domain were killed. Of 73 tables and 19 GB, 33 lacked a copy,
and none did 20 s later. The job ran at about 1,600 tasks a second meanwhile, of the 1,630 that its 70 slots allowed.

## Erasure coding is faster, and three copies stay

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

We expected coding to pay for its space with time, and were wrong. But most of that lead was not the code's. Copies were read from one disk and shards from four, one of which was the reader's
own, as it seldom is on a large fleet. With copies read from two disks at once, and no reader using its own, ten four-core VMs did **3.3 tables a second with copies and 4.3 with shards** (one run each).
That is 29% more, near the 23% that the bytes predict. The arithmetic itself hardly shows.

So for a stream of large tables that are each read twice, shards win. The customer's traffic is not that:

| | three copies | 4 + 2 |
|---|---|---|
| bytes over the network in the customer's job, which put 210 GB and fetched 593 | 1,013 GB | about 870 GB, since no read is from the reader's own disk |
| what limits that job | its slots: the network carries 20 MB/s a machine | the same |
| a range, or a table of one chunk, while a disk is away | one chunk from another copy | four chunks from four machines |
| repairing a lost machine | reads what it had | reads four times what it had, which is twice the bytes |
| failure domains needed to survive any two lost | three, as the guide's fleet and a laptop have | six |
| bytes on disks | 3 times the tables: 1.6 GB a machine in that job | 1.5 times |

Small tables and small clusters need copies in any case, so shards would be a second way to place, read, audit, repair and write off, beside the first and under the same promises. They would gain nothing on the job that
the runtime is for, and lose on repair. We kept copies for that reason, and because there was not the time to prove a second path. Shards are in the lab although they won the benchmark, and they are the thing to build if disks or links become the limit.
