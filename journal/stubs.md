# Stubs: lending a table that is still being saved

[One put](one-put.md) has since lifted the limit of 1 MiB, let returns carry stubs, and replaced the transfer in datagrams. Stubs [are still worth keeping](nested-puts.md#stubs-beside-escrows) beside escrows.

## The problem, and how we knew

A [trace of the main job](loans.md#the-main-job-is-now-bound-by-its-puts) showed half of each level of 26 to 30 ms going to saves. One step of a chain in eight puts a table of 10 to 500 KB. Above 256 KiB the put itself
waited. Below that it made a [draft](drafts.md), but one too large for a datagram, so the child waited instead, for about 65 ms.

## The designs

| design | why not, or why |
|---|---|
| **Park** the child until the save is over, and lend it then. | It was in, and is the "before" of the figures below. The save stays on the path. |
| **Send the bytes along,** in many datagrams or over a stream, so that every draft is still whole. | It has no hazard at all. But one task in 1,000 reads the table, and during a save the tree below the putter makes hundreds of loans: about 100 MB for each table, and every owner among them would save it again. Not built. |
| **Lend a stub, and let returns carry stubs too.** | No log would be in the way at all. But an owner's own books could then depend on a table that dies with another worker, and its cut could never be sent. The model has this as a flaw. |
| **Lend a stub. Only the putter's own cut waits for the save.** | Chosen. |

It needed little that was new. A borrowed task whose drafts do not fit in a return was claimed already, so its worker owns what comes of it, and a cut that names a draft was held already. So
all that is lent below the putter counts only after the save. A stub is just a draft without bytes: it has its references, no commit can name it, and a delivery proves that it is saved.

A reader fetches the bytes from the lender's memory, in datagrams of 56 KiB, two at a time. That needs no word with a bank, no connection and no file, where a read of a saved table needs all three.
It asks the table's home at the same time, and takes whichever answers first. Nothing is acknowledged: a try ends after 50 ms of silence, and the reader makes another.

## A table that dies with its putter

The runs that hold it are strays, and are abandoned like any others. The hazard is a reference that one of them leaves in `cx.kept`, where a run that counts may find it.

- **An error for that run alone** would leave the reference where it is, and the next run would find it again.
- **Leaving whenever a lost stub is in use** was our first plan. But strays put tables that contain it, for up to a second and on many workers. Each that left would take its own saves with it, and make more such stubs.
- So a worker **leaves only if a cut or a run that counts is waiting** for a stub whose saver has been fenced, and of which its home has said nothing in ten tries. That voids its references, as any fence
  does, and is always safe. So no promise rests on the guess that the bytes are lost.

## Figures

480 workers of 8 slots on 12 eight-core VMs, with 3 banks on 3 more and a round trip of 2 ms. The two versions ran in turns on the same machines, the second and third seeds one after the other. `search` had `--shuffle --blocking`.

| | parking | stubs |
|---|---|---|
| `search` of 3 million tasks of 10 ms, depth 1,000, 6,000 tables, three seeds: seconds | 21.9; 20.4; 19.9 | **15.7; 16.5; 15.5** |
| of a level of those, ms in `put` and `map` | 2.2 to 3.2 | 0.1 |
| and in keyed hops | 2.8 to 3.7 | 1.0 to 1.1 |
| `search` of 1 ms tasks, 60% keyed, tables of 20 to 100 KB, one run: seconds | 2.97 | 2.56 |
| `relay`, in which every table is read: ms a hop at 4 KB; 100 KB; 500 KB, one run each | 3.0; 43.9; 98.2 | 3.0; **7.6; 14.9** |
| `tables` of 100 to 500 KB in two lanes, each read on two nodes, one run: tables a second | 22 | **90** |

On one quiet machine of 32 cores, where a save is quick, the searches gained nothing. `relay` at 100 KB went from 6.8 to 9.2 ms a hop to 2.5 to 3.2, in three runs each in turns. At 500 KB it first gained nothing either:
we had raised the limit on drafts in the books, and overlooked a second one in the store.

On 4,000 workers, one run each, on other VMs than those of the runs before:

| | parking | stubs |
|---|---|---|
| 40 million tasks, no faults | 35.3 s | **24.2 s** |
| a tenth of the main job, under faults | 1.13 million/s (drafts, before parking) | **1.87 million/s** |

## What is left

In that last run a level took about 17 ms after the start: 10.0 of work, 0.3 in sleeping too long and in tables, 2.6 in hops of under 40 ms, and 4.4 in the 1.7% of hops that took longer, most of it in those of about half a second.
Without faults those were as long, at 4.9 ms, and on 480 workers they were about 0.5. We have not traced them.

- **Our guess was the lead:** a line stops after a second unless it is renewed, and a putter's held cut keeps the log behind. [Passing renewals down the line](../lab/loans/README.md) gained nothing on 480 workers (16.3, 16.3 and 16.1 s).
  But there was little to gain there, and it was not tried on 4,000.
- **Loans are still taken back without any fault:** 19,062 in the run of 40 million, so parking was not the cause of the 15,260 before. On 480 workers it was 0 to 142. A loan is taken back when five reminders in a second bring no
  return, which points to a worker that is too busy to read its datagrams, such as the hottest key's. Each such loan stalls its line for a second, so these may well be the long waits.
- **A line that puts a large table at every step** is claimed at every step, so over more than a second it goes no faster than the log can follow it, a hop at a time. A return that waited for the save would lift that, but would hold every such table back for an epoch.
- **A stray's `flush`, or its `map` of a table that died with its putter, waits for about 4 s.** Its task is claimed, no owner is left to pass it on, and a claim is given up only after that long.

## The model

[`models/src/unsaved_tables.rs`](../models/src/unsaved_tables.rs) is the first that has drafts. A chain's runs put one table, pass it on, drop it, leave it on their worker or take it up, amid fences, timeouts and messages that never leave the network. With three
workers, three tasks and one fault it has 13.1 million states for a table that travels whole, and 12.7 million for one that does not; with two workers and two faults, 16.9 and 13.9 million. It catches ten planted flaws, and found none in the design. Its table contains nothing and its banks are one. The one
[bug that the simulator found](bugs/draft-of-a-lost-bank.md) needed both, and was older than stubs.
