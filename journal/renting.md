# Rent, buy and evict

**The problem.** `library` of 7.7 GB on 16 machines with 2 GiB each fetched 69 GB by `map`, and 171 GB by `read`, to look up 0.2 GB. A library that was a little over
each machine's budget fetched four times what a copy of everything on every machine would take. There were four causes.

| cause | now |
|---|---|
| A `read` of 64 bytes fetched a chunk of 256 KiB. | It fetches blocks of 1 KiB, with a proof. |
| Enough reads fetched the table, which a timer evicted, and the reads began again. | A copy is bought only if it would stay, and no clock evicts it. |
| A worker with too many readers gave them to its bank, which scattered them, so every machine fetched every hot table. | It deals them to the same few helpers, and only to those that are running out. |
| The bank put a [throttled](channels.md) job's readers in its surplus, which scatters them too. A task with millions of children always gets its job throttled. | Readers stay where they are, unless they make more work. |

## Small blocks need nothing stored

We could have had smaller chunks, which makes a manifest of 64 KB into 16 MB, or stored Bao's tree beside each copy, which is 6% more to write. But a chunk's BLAKE3 hash is already the root of a tree over its
blocks. So the source reads the chunk, and works out the eight hashes that [prove](../crates/store/src/proof.rs) one block. That saves the network and not the source, which still hashes 256 KiB. So a read's
**rent** is counted as at least 128 KiB, however little it fetches. Once a machine's rent for a table has come to its size, the machine buys it: the ski-rental rule.
A reader that goes on where its last part ended gets twice as much each time, so a scan is not a round trip for each block.

A lazy `map` by `userfaultfd` was not built. A page fault cannot return an error, and mapped bytes must outlive a fence.

## Who makes way

Plain LRU fetches everything again and again once the tables in demand are a little over the budget. The old cure was a clock: nothing that was used in the last 2 s is evicted, and a copy on disk goes after 15 s.
Both numbers were wrong for any job that is slower than that. Now a table displaces only copies that have been idle **for as long as the machine has missed it**: since it was first rented, or was evicted, or since the running
fetches began. If there are none, a `map` goes to disk and a `read` goes on renting.

## Transfers are bounded, and end

- A machine fetches four large tables at a time, or one for every two cores. Jobs share those turns evenly, and each has at least one.
- A fetch looks every 250 ms whether a reader on its machine still waits. Readers further down the [tree](hot-tables.md) do not count, or a cancel would take that long for each level.
- Home counts what it has asked each failure domain to send, and names the least busy copies. A putter has a copy of all that it put, and used to send a third of everything.
- Sockets for table bytes are marked as bulk, and hold little that is unsent.

## What it gained

Four-core VMs with tunnelled links, and a budget of 2 GiB each. The figures for 7fccaff are from other such VMs. Each is of one run, and the two under "now" are on different VMs. In the first, a bug left commits unpaced.

| `library` of 7.7 GB, 3 million tasks of 1 ms, 64 workers of 8 slots on 16 VMs | 7fccaff | now |
|---|---|---|
| by `map` | 69 GB in 31 s | 8.1 GB in 23.7 s; 8.7 GB in 31.5 s |
| by `read` | 171 GB in 88 s | 9.8 GB in 22.3 s; 9.7 GB in 25.8 s |
| the same tasks with tables of 15 KB | | 14.0 s; 17.1 s |

At 8528617, with large copies read past the page cache, `map` fetched 16.2 GB of a library of 8.4 in 27.5 s, and `read` 9.6 GB of 6.9 in 24.6 s.

The bytes are within the target of three times the library. The time misses its 12 s, and so does the last row, which moves no bytes: one task spawns all the others, and they go through the banks.
The slowest run also had a tail of 8 s, in which the readers of the last four tables were too few to earn more helpers.

With 800 workers on those VMs and a library of 2.3 to 2.6 GB that every machine needs, 35 to 42 GB were fetched, which is one copy for each machine.
When such a job was cancelled at 2.8 GB/s, the cancel took 4.7 s to be answered. Traffic had ended within two seconds of that, and the next job's 200 MB of puts took 1.6 s.

Five `shapes` that we picked for a large library with readers, on 64 workers with 200 MB a machine, `--seconds 1`, one run each. The gains include those of every other change since 7fccaff.

| seed | 7fccaff | now |
|---|---|---|
| 7022, by `map` | 6.1 s, 0.6 GB | 3.2 s, 0.7 GB |
| 7023, by `read` | 6.9 s, 0.1 GB | 3.6 s, under 0.1 GB |
| 7032, by `read` | 32.1 s, 17.5 GB | 8.9 s, 0.2 GB |
| 7013; 7006 | stopped at 20 times the bound; at 35 s | the same |

In those last two, tiny tasks map new tables of 70 to 190 MB wherever they happen to run. Nothing moves such a task to its table, since it is known to map only once it has begun.

## Bytes at a low priority

Leases should go before bytes on the processor too, and [one line](../lab/saving/nice.patch) does that. But it also puts bytes behind tasks, and so behind any task that computes. On 18 two-core VMs:

| seconds | as it is | movers at nice 10 |
|---|---|---|
| the customer's job on 306 workers, whose tasks sleep; two sizes, one run each | 78.9; 34.6 | 76.8; 34.3 |
| the same with `--spin`, a slot for each core; two runs | 17.6, 18.4 | 19.2, 20.8 |
| `library` over the budget on 720 workers, with the banks on their machines; one run | 23.7 | 27.3 |

It would flatter the benchmark and slow a real prover, so it stays out. In the last row nobody was fenced either way, but without it a worker's lease lapsed for a moment 16 times, and with it never.

**A job can still get a healthy worker fenced,** by starving it or its bank of the processor. With the banks on a machine of their own, the 800 workers above had no fence in two runs. With the banks on the workers' machines,
a leader waited 8 s in 11 for a core, and of six runs one fenced a worker. Another, with commits unpaced, fenced 62. Lowering the priority of tasks as well as movers seems to cure that, at a price. For `library` with 100 workers of 8 slots and their bank on two cores:

| three runs in turns, on a machine whose other load also went before the lowered threads | as it is | both at nice 10 |
|---|---|---|
| fences | 11, 0, 0 | 0, 0, 0 |
| warnings that a lease had lapsed | 23, 113, 96 | 0, 0, 0 |
| commits | 2,700 to 2,800 | 13,000 to 19,000 |
| seconds | 21 | 33 to 37 |

A thread cannot raise its priority again without privileges, so it cannot be done only when needed. We left it out. A higher weight for the banks' own service was not tried.

In the larger run of the customer's job the machines were at 100% for 30 s, while every one fetched the popular tables. In `perf` the largest single cost was the kernel's clearing fresh pages, up to two fifths of the movers' time, since these VMs
give free memory back to their host. Hashing and TLS were under a tenth.
