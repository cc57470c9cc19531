# Where table bytes live

## Readers get a copy in memory, not a mapped file

(The copy is now [shared by a machine](machine-cache.md), and may be on disk.)

The design suggested mapping the saved file. That is free, but the promise is "never a wrong answer". A
file that is damaged after it was checked shows its damage through the mapping, and one that is cut short
kills the process with `SIGBUS`. Cached copies in files would also cost a disk write for each fetch, and
leave litter when a client is killed.

So a node's one copy is anonymous memory, filled the same way from its own disk or from a peer, with each
chunk checked. The budget then counts real memory. The price is a copy from the page cache: 500 MB from the
own disk took 0.7 to 1.6 s, from a peer with TLS 1.6 to 2.1 s, and a put of three copies on one disk 1.3 to
2.3 s (`one_large_table`, three runs on a shared 32-core VM). We did not build the mapped file to compare.

## Two audits, one in each direction

The first idea was one message: a disk lists its tables, and home compares the list with its records. That
finds orphans, but not losses. A list made just before a put finished looks like a loss, and an old disk with
nothing from some home does not know to write to it. So a disk's list only ever adds copies or frees them,
and losses are found by home sending its own list, after the records were applied. A late "lost" is undone by
the next audit, and a late "found" by the next sweep, so neither needs sequence numbers.

Sweeping 300,000 tables takes 1.3% of a leader's core (`what_a_large_catalog_costs_its_leader`).

A leader that lags must not free a table that it has not yet seen open. Serials ascend, so the catalog keeps
its newest table, and calls closed only an older one that has no record. That needs no tombstones.

## Small tables: the cost was the handshake

With 4,000 workers nearly every fetch is a new connection. We guessed that fsync and round trips would limit
small tables, and were right only for puts. A profile of fetches showed P-384 arithmetic on top: both `rcgen`
and `rustls` with `ring` default to it. `many_small_tables` (50 KB, 8 workers, 32 at once, all fetches by one
node, three runs each):

| | fetches a second | puts a second |
|---|---|---|
| P-384, 32 idle connections kept | 1,444 to 1,741 | 1,373 to 1,944 |
| Ed25519 and X25519 | 3,418 to 5,110 | 1,507 to 1,682 |
| and 96 idle connections kept | 5,469 to 6,122 | 1,420 to 1,445 |

Puts are bound by the one file system that all eight workers shared: each makes three files and six syncs.
Packing small tables into a log would be faster, but a file for each table lets anyone confirm a free with
`ls`, and the fleet needs only a few hundred puts a second over all its disks.

## A thread of its own

Hashing and TLS for a 500 MB table would sit in front of heartbeats on the worker's runtime. The store has its
own thread, and files are touched only on a blocking pool that is empty when the node is idle.

## On real processes

With 8 workers and 2 banks under TLS, on a loaded 32-core VM, one run each. The last file left the disks 0.04 s
after a `search` with 3,000 tables ended. Then `search` with 10,000 tables ran while workers were killed or paused,
replicas were killed, and one copy each of 669 tables was overwritten in a random place. The answer was right, and
the last file went after 5.7 s, which is the time of an audit. `tables` passed 4 GB through budgets of 200 MB under
the same faults, with a peak of 194 MB on any worker.

The budget counts tables, not the allocator. After 3,000 small tables a worker that had never held more than a few
megabytes of them was 286 MB resident, of which 236 MB were huge pages that `mimalloc` had asked for. With those
turned off it was 70 MB.
