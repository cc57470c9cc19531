# Unsaved tables that are never nested

Small ones [are nested again](nested-puts.md), in a simpler way.

## The problem, and how we knew

A task's `put_with` [returned at once](one-put.md), like its `put`. But no bank knows what an unsaved table contains, so only workers' handles kept that. Every datagram, hold, loss and promise had to walk the contents through all levels.
It gave us [an early free](bugs/stubs-of-unknown-contents.md), [a stub that no list had](bugs/unlisted-stub.md), a model of its own, and a known issue that could not be fixed: `events` listed a table as freed before the one around it.
A deep table must also be homed beside its contents, so reserved ids, allowances and overdue saves were each kept for every bank.

None of that served the main job, whose tables contain no others and are too large to be left unsaved.

## The options

The rule was to keep the simplest design unless it cost the main job over 5%. None of these changes a line that the main job runs.

| | |
|---|---|
| Unsaved tables contain anything. | As above. It is in [the lab](../lab/local-loans). |
| They contain anything, but such a table does not leave its worker until it is saved. | A chain on one worker would stay quick. But a worker would still walk contents, keep ids of every bank, and list frees out of order. Not built. |
| They contain only saved tables. | The walks have one level. The rest stays, and each link of a chain waits for a save all the same. |
| **They contain nothing.** `put_with` waits until the inner tables are saved, and then the new one. | Chosen. It is the path that a large table always took. |

## What it costs

Whatever puts nested tables one after another. On 32 quiet cores, with 8 workers and 2 banks, a hop of `relay` took 0.61 to 0.96 ms, and takes 12 to 15 ms together with [loans within a bank](local-loans.md) (three runs).

One more run of each design shows what each costs by itself. The host was busy in the last two columns.

| `relay`, ms a hop, if unsaved tables contain | anything | saved tables | nothing |
|---|---|---|---|
| loans to anyone | 1.3 | 1.6 | 20.7 |
| loans within a bank | 3.2 | 14.6 | 18.6 |

A task that crosses to another bank waits for its table's save in any case, so with local loans the middle design would have gained little.

Two tests paid for that. The relay under kills has 2,000 steps and not 20,000, which lasts longer than before. And 125,000 tables that must be freed in 30 s are now 50 braids, since one would take half an hour to make.

## What it saved

`unsaved_tables.rs` lost a third of its lines. A datagram lists no references, a stub can always be settled by its home, and a loss no longer spreads from table to table.
Every unsaved table has its worker's own bank for a home, so a bank that is down cannot stall another's saves. A bank no longer has to take references that are over its limit because their put has returned.

The **trial of disks** went too, with the timing of saves. They lowered the allowance of 2.25 MiB for disks that take under 2 MB/s, and the promises now count such a disk as a fault that has not ended.
