# Saving a large table in parallel

**The problem.** A put of 500 MB took as long as one transfer to one peer, or longer, and a chain that puts a table waits for that. The aim was 2.5 times as fast.

## Where the time went

On two-core VMs with a round trip of 2 ms and tunnelled links, a put of 500 MB took 3.6 to 3.9 s (three runs). Plain TCP from one such VM
([`plain.py`](../bench/fleet/plain.py)), twice each:

| 500 MB to each copy | synced | dropped unwritten | the sender's core-seconds |
|---|---|---|---|
| one peer, one stream | 2.4 to 2.5 s | 2.2 to 2.3 s | 0.8 to 1.2 |
| one peer, four streams | 1.8 s | 1.3 to 1.8 s | 1.0 to 1.4 |
| two peers, one stream each, as a put did | 2.5 to 2.6 s | 2.2 s | 1.7 to 2.0 |
| two peers, three streams each | 1.9 s | 1.7 to 1.8 s | 1.9 to 2.3 |
| six peers, a third each, as pieces would | 1.2 to 1.3 s | 1.4 to 1.5 s | 1.7 to 2.4 |

Four-core VMs were no faster. So there are three limits, one behind the other: a stream, a pair of machines, and the sender's two cores, which sending the table twice keeps busy for a second before any TLS.
We had suspected hashing before the first byte leaves, and TLS. In `perf`, each was small beside the kernel's finding fresh pages, so hashing still comes first, and a copy still begins with its manifest.

## Partners, and not pieces

| | pieces, each placed on three disks | two disks swap halves |
|---|---|---|
| a pair of machines carries | a piece | half the table |
| the putter's link and cores carry | twice the table | the table once |
| the catalog, audits, repair, write-offs, reads and the simulator | all must learn of pieces | unchanged |
| three lost disks that lose a given table | one set for each piece | one set |

Pieces can use more pairs, but leave the third limit where it is, and gain nothing on a machine whose own card is the limit, as is usual outside these VMs. We did not build them.

A plain chain also sends the table once, but every pair in it carries all of it, and one slow disk holds up the next. [That is why we had no chain](saving-tables.md#all-copies-at-once-not-a-chain). Partners avoid both:

- **The halves are not fixed.** Each chunk goes to whichever disk is ready first, so a slow one takes few.
- **Passing on never waits.** A chunk that the partner is not ready for is left out.
- **No copy depends on its partner.** In the end each disk waits at most 250 ms for what is on its way, says what it lacks, and is sent that. So a partner that is dead, full, hung or cut off costs
  that wait and the bytes that were always sent before, and the rules for spares did not change.

Once a disk takes chunks in any order from several streams, further streams from the putter are nearly free in code. A table has up to three to each disk.

## What it gained

Three workers in network namespaces on 8 cores of a shared machine, with TLS and links shaped by `tc`. `save_seconds` of `bench tables`, 500 MB, three runs in turns:

| | before | with partners | one transfer of 500 MB |
|---|---|---|---|
| each machine sends at most 2 Gbit/s | 4.1, 4.1, 4.1 s | 2.3, 2.6, 2.1 s | 2.0 s |
| each pair carries at most 1 Gbit/s each way | 4.1, 4.1, 4.1 s | 2.4, 2.1 s | 4.0 s |

On VMs with tunnelled links the aim is missed. `put_seconds` of `library` with one table of 500 MB, which includes about 0.4 s to make it, in turns:

| | 7fccaff | with partners |
|---|---|---|
| four cores | 3.4, 3.4, 2.9, 3.4 s | 2.4, 2.3, 2.1, 2.2 s |
| two cores | 4.5, 7.0, 2.6 s | 2.8, 3.8, 2.3 s |

That is 1.5 times as fast. The putter now sends at 500 MB/s, and the limit has moved to the two partners, which each keep three cores busy, tunnels included. Each must still take in the whole table, so only pieces or shards would go further.

## Shards, again

[`lab/erasure`](../lab/erasure/src/main.rs) has no TLS, and its copies have no partners.

| | three copies | 4 + 2 |
|---|---|---|
| save 500 MB among eight four-core VMs, in turns | 4.2, 3.3, 2.6 s | 1.6, 1.4, 1.0 s |
| read it | 1.9, 1.8, 1.4 s | 0.9, 1.1, 1.0 s |
| tables of 250 MB a second, each saved and read twice, on 18 two-core VMs at once; one run | 4.0 | 5.5 |

Shards win again, and would meet the aim. But a task no longer waits for its put's save, so what counts for the customer is the processor time of all bytes moved. The slice of that job puts 0.84 TB and fetches 3.5 TB, so shards
would move at most an eighth less. That is worked out, and not measured on the job. [The reasons for copies](saving-tables.md#erasure-coding-is-faster-and-three-copies-stay) stand.

## On one machine

On loopback there is nothing to gain, and little is lost: `relay` of 6 MB took 66 to 78 ms a hop before and 75 to 76 after, and of 49 MB 303 to 376 and 363 to 427 (three runs in turns, with a load average over 100).
