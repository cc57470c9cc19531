# Stubs: lending a table that is still being saved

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

## The model

[`models/src/drafts.rs`](../models/src/drafts.rs) is the first that has drafts. A chain's runs put one table, pass it on, drop it, leave it on their worker or take it up, amid fences, timeouts and messages that never leave the network. With three
workers, three tasks and one fault it has 13.1 million states for a table that travels whole, and 12.7 million for one that does not. It catches ten planted flaws, and found none in the design. Its table contains nothing and its banks are one. The one
[bug that the simulator found](bugs/draft-of-a-lost-bank.md) needed both, and was older than stubs.
