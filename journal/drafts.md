# Small tables that need no disk

This is the first design. [Stubs](stubs.md) have since relaxed its first rule and raised its sizes, and brought it a model.

## The problem, and how we knew

A search whose 1 ms steps follow a nested reference and now and then put a table ran 20 times slower than its critical path. On 72 workers
on 18 VMs a step's `references` took 10.6 ms, its `map` of 4 KB 8.5, and its `put` 13.8. [`relay`](../bench/README.md) does all three in each
step. [Loans](loans.md) alone do nothing for it: a task that carries a table which is not recorded yet cannot be lent.

## What we built

A task's put of up to 256 KiB takes a **blank**, an account that its bank opened in advance, and keeps the bytes in memory as a
[**draft**](../crates/worker/src/unsaved_tables.rs). Three rules do the rest.

1. **A draft travels only whole:** its bytes, its list of references and the drafts among those ride in the loan, or the task is not lent.
   So `map` and `references` are local, and nobody ever holds a table whose only bytes were on a dead worker. That answers `cx.kept` and stray runs.
2. **Whoever commits a draft saves it.** Saving is idempotent, so it does not matter who, or how many. A draft that is dropped first is never saved.
3. **A borrower that has passed on its own table has its bank hold it back** until the epoch is cleared, as after a loss. Until then the
   owner may use it without a share.

`references` of a saved table asks the leader of its home, which answers from memory. The inner handles have no shares. What keeps the outer
table keeps them, and the cut or return that would let go of that waits until they have shares or are gone.

## Options

Only the last row was built, so the others have reasons and no figures.

| option | why not |
|---|---|
| The putter saves every table in the background, and holds its return until then | Three synced files a hop, thousands a second for one line. And a table whose putter dies first has references and no bytes. |
| The bytes go into the bank's log with the commit | No commit would wait, and no save could fail. But the banks would keep and serve bytes, and larger small tables would still need the other way. |
| Ids are only reserved, and the account opens at the first commit | Two holders may each open it, one after the other has closed it. A free that is still on its way would then delete the new copies. |
| The owner acknowledges a return once it has shares, and the putter lets go then | Frees 2 to 3 s sooner. But the epoch is needed anyway, for when either dies, so this is a second protocol beside it. |
| **Drafts, and the epoch as the only cover** | |

## Figures

Loans without drafts (68dfb8e) and with them, in turns, three runs each, with 8 workers and 2 banks on 16 cores of a quiet VM. Medians, with ranges:

| `relay` | without | with drafts |
|---|---|---|
| 4 KB, 3,000 hops: ms a hop | 7.1 (6.8 to 8.1) | **0.39** (0.30 to 0.43) |
| tasks logged | 3,001 | 156 to 171 |
| from the verdict until the tables are freed | 2 ms | 2.1 to 2.4 s |
| 100 KB, 300 hops: ms a hop | 9.1 (8.4 to 9.3) | 8.9 (8.0 to 9.2) |

A table that does not fit in a datagram gains nothing on a hop: its put returns at once, but the child waits for the save.

Against the commit before, four runs each in turns, `scatter` ran at 889 to 929 thousand/s (878 to 1,002 before) and `uts` T1L at 93 to 104 million/s (94 to 103).
**In `latency` the median time from the last task to the verdict rose from 1.8 to 2.3 ms to 4.3 to 4.9 ms.** Its jobs are shorter than a save, which we take to
have moved from before the last task to after it: from submit to verdict they became quicker, at 1,095 to 1,594 tasks/s against 779 to 964.

## What it costs

- A table that a borrower put and passed on is freed after 2 to 3 s, and not in milliseconds. While such a job runs, epochs follow each other without a pause.
- A commit is one cut, so one that names a draft holds up the worker's other jobs until the save is done. If it gets no further for 5 s, the worker leaves
  and joins anew, and all its tasks run again. Its puts then wait as they used to, until one has succeeded. Taking only the guilty task out of the cut is not possible, since its descendants are in it.
- A chain of tables that each contain the last outgrows a datagram every few hops, and that hop goes through the banks.
- A claim with a new table is not renewed, since its owner has no share of that yet. So such a line stops once a second until the log has caught up.
- A table that lives as long as its line, like the baton of `relay`, goes on travelling as a draft after it is saved, since no news catches up with the line.

## What failed, and wrong guesses

- **Waiting first and cutting afterwards,** as loans did for borrowed tables. That works only if tasks stop meanwhile: a line that puts at every
  step always has a newer draft. Now the cut is made, and then waits. Commits that pass it can fetch a share
  of a table that it drops, so it leaves such drops out.
- **We retried a failed save for ever.** When the table's home had been written off, that kept the draft and all in it for good. The simulator found it.
- **A claimed branch took what came back in a return for covered.** But it may lie inside a table that the branch itself had put and lent, and that
  the worker then dropped. One seed in 2,000 freed it under a live reference. The branch now keeps such a table until it is confirmed.
- **A crashing worker left at once, without the cut that waited.** That cut had the evidence, so a child that crashed with its parent's draft was never
  blamed, and both ran for ever. It showed only as one seed in 20,000 that never ended, since tasks were running all the while. A worker now leaves with its last cut.
- **The simulator passed 3,000 seeds at once, which proved little:** its trees seldom sent a new table more than one hop. With relays, 4 seeds failed, through
  [a hole in write-offs](bugs/borrowed-from-a-lost-bank.md).
- **A branch took its own table for a borrowed one,** once that had come back to it inside a returned draft. When a cancel dropped the branch, it did not hold the
  table back, and it was freed under a stray. One seed in 24,000 found it.
- **A crashed process that waited for a save kept its lease.** Its 3 s of patience and the lease of 2.5 s together broke P5, in one seed of 24,000. The patience is now 1.5 s.
