# One cache for each machine

**The problem.** Each worker kept its own copy of every table that it read, in anonymous memory under its own budget. With tables of
their real size that failed in three ways, each now a test in `crates/cli/tests/end_to_end/reading.rs` that failed first:

- 48 workers on one machine fetched 28 GB to read eight tables of 100 MB.
- With 16 slots, tasks that each mapped three tables of a quarter of the budget held some, waited 2 s, all gave up, and began again.
  82 of 192 had finished after 120 s.
- A task whose tables together were over the budget was retried for ever.

## Where the bytes are

The plan was a folder of files that the kernel evicts. [The first design](table-storage.md) had turned that down because a mapped
file shows later damage to its readers, and that objection still stood. The options:

| | damage after the check | when every worker is killed | cost of a fetch |
|---|---|---|---|
| named files on disk | anyone can write or cut them | they stay until a worker comes back, which breaks the 30 s of a free | a write to the disk that saved copies sync to |
| sealed files in memory | impossible, even for root | they are gone | none, but a table must fit in memory |
| unnamed files on disk | only through `/proc`, and a lease holds that up | they are gone | a write, and a second check |

We built the last two as tiers: memory while the budget allows, and then the disk. The first was not built. With `--memory-budget 0`
everything goes to disk, so the two can be compared. We expected the disk to be clearly slower, and on an idle machine it is not: `library`
with eight tables of 100 MB on twelve caches took 1.1 to 1.7 s there and 1.3 to 2.6 s in memory (three runs, 32 cores), because the files were
dropped before the kernel wrote them. So memory comes first for its guarantee, and because a disk can fill or hang, not for speed.

**A file proves itself.** Workers find each other's files as `/proc/PID/fd/N`, and by then that may be another file: ext4 reuses inode
numbers at once, and tables are often of one size. A cluster that was started from a copied folder even has the same table ids. So a whole file
gets 60 bits of its table's checksum as its modification time, and a worker that opens it compares that with what the table's home says. Any
write spoils the stamp too. Nothing in the shared index is then trusted for more than speed.

**A read error ends the worker.** Mapping zeros over the bad page and voiding the run would save a restart, but would hand a task wrong bytes,
and a task may act on the outside world. It exits with a sentence instead.

## Who decides

One worker could own the cache and serve the others over a socket. But any process may be paused, and then 50 workers would each fall back on a
copy of their own. So there is no owner: a small index in `/dev/shm` has a part for each worker, and a lock that is held for a second is broken
by replacing the file. A file lives while any worker holds it, so eviction is a request: "drop what you have not used since then". A worker
that does not answer is treated as using all that it holds, and the newcomer goes to disk. Nobody waits for long.

(The clock has [since gone](renting.md#who-makes-way).) Copies that were used in the last 2 s are not evicted while the disk has room. Plain LRU refetches everything once the tables in demand are a
little more than the budget.

**The livelock** needs the disk to be full too now, but is still possible there. The cure is the databases' wait-die: of the readers that hold a
table and want room, the oldest waits and the others give up. Its clock stops while any fetch is running, or two slow fetches could still take
turns at giving up.

## Partial reads

(A read now [fetches single blocks](renting.md).) Chunks stayed at 256 KiB. A read of 64 bytes fetches one, and 10,000 such reads are 2.6 GB, which was inside the target, while smaller chunks
would make every manifest longer. Chunks are not shared between workers: the index would have thousands of lines.

## A task that waits leaves its slot

It then has to get one back. The first version waited for that without limit, so that `--slots` stayed exact. That deadlocks a common pattern: a task
takes a lock on something kept, maps a table to fill it, and the task that got its slot waits for the lock. Now it goes on after a second anyway.

## What the fault runs found

With the cache folder of three of six workers on a file system that was frozen, or full, for 30 s, the job stood still for all 30: each reader waited 10 s
for room, as if other readers were in the way, and could then be sent to the same machine. A disk that is at fault now gives `NoCache` at once. With
a fault of 20 s the job took 7 s when frozen and 3 s when full, against 1.2 s without (one run each). In two of the first four runs with a frozen disk
one identity was fenced, on a machine with a load of over 60. We did not find out why. The one call that could block outside the pool, closing a
file, was moved to a thread of its own, and the next four runs had no fence.

## At the edges

When room is needed, the longest unused copy goes.

- **Without `--trust-cache-disk`, damage costs time, and never gives wrong bytes.** If a mapped file is changed, the runs that had it do not count, and their worker restarts.
- Each copy takes a file descriptor. A worker that is short of those shares no further copies, and may pass its budget. Its provers then get temporary files, which are locked in memory and checked too.
- Mapped bytes stay valid after a free or a fence, and take up room until they are dropped.
- A client has a cache of its own. Its budget is half of the memory of its machine or container, and at most 16 GiB. Beyond that it uses the rest of its memory while a table is mapped, or `/var/tmp` with `ALLBACK_TRUST_CACHE_DISK=true`.
