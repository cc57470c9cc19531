# Nested puts that return at once

This page describes [9d16dd4c](README.md), which was never released.

The code is in `worker/src/unsaved_tables/nested.rs`.

## The problem, and how we knew

Since [unsaved tables were made flat](../flat-unsaved-tables.md), `put_with` waited for its inner tables, a commit and its own save. A hop of `relay` took 4 to 14 ms, where it had taken 0.6.
We traced the chain of tasks that ended last in 39 programs of `shapes`. In the worst ten, 31% of the time over the bound went to small `put_with` and `references`, and 29% to large puts. Only 5% went to waiting for a slot, and an order of tasks that knew the future gained 6% in the mean.

## The options

| | |
|---|---|
| An escrow for the run | Its first members start only after a commit. A hop of `line` through escrows takes 2.6 ms ([below](#stubs-beside-escrows)), so `relay` would gain a factor of two, and not of ten. Banks would also have to keep what an unsaved table contains. |
| Do the old steps in the background, while **only the putter** keeps the inner tables | A prototype of 163 lines took `relay` from 5.2 to 6.4 ms to 0.47 to 0.50. Without the bytes and the list in its stubs it took 3.2. But a stub in `cx.kept` outlives its putter, and the inner table is then freed under it. That is [a bug that we have had](../bugs/unlisted-stub.md). |
| The same, and a worker clears no epoch while it has such a stub | It has [stopped all frees](../bugs/stubs-of-unknown-contents.md) before. |
| Unsaved tables contain only saved ones | No walks. But every other link of a chain waits for a save (reasoned). |
| **Whoever has the table has handles to its contents** | Chosen. A loan, a return and a dropped hold treat those as if the task carried them, so the old argument for loans holds for them unchanged. |

That rule is the one of the design that we had taken out. What made that one hard is still gone:

- **Only the putter saves,** and its own bank is home. A table that must have another home waits in its put.
- **The walk is short.** A put waits if the table would have over 48 references through its unsaved levels. So no list is ever cut off, and a chain is held back once in 48 links at worst. The number is what fits in a datagram with room to spare, and was not tuned.
- **A save is an ordinary one,** with the same checks of its copies and the same ways to fail. It only begins after the fill.

## Three steps

The **fill** tells home the references, in the next commit that has shares of them. It is sent even if the table has died meanwhile, so that `events` lists the outer table as freed first.
The bytes are **recorded** only when a plain table would be saved. The table **counts as saved** once all inside it does.

The prototype had a fill wait until the inner tables were saved. A chain of 48 would then need 48 commits in a row after its last task, which on slow disks is too late for P5. So the last step is only a look at handles, and the links of a chain are saved side by side.

| what can go wrong | |
|---|---|
| The putter dies before the fill. | The table is lost, like a plain one. Who still has it keeps its contents. Its unused id may be listed in `events` after those, which is all that is left of the old known issue. |
| The bank is near its limit on references. | Each receipt says so from a sixteenth below it, and puts then wait and give the error. A fill that is refused all the same loses its table, and the task runs again. |
| An inner table is lost. | So is the outer. A hold looks at the contents too, so a run that has wrapped a kept, lost stub still makes its worker leave. We had missed that, and an old story found it. |
| The disks are full. | An outer table that only waits for the inner one would keep that save trying for ever. It is given up first, if nothing uses it. |
| An inner table is of an early put. | `put_with` waits for that save, as before. No hold waits for an escrow's table. |

**A wrong guess: that a warning at the limit itself would do.** We filled a bank to 60 references below it, and had a task put three tables of 40. The third was refused, the first two were freed, and so the warning ended.
Of 40 runs in 60 s, 20 were repeated without an error, and the job had no verdict. With tables of 49 references, whose puts wait, it failed and named the limit. Another way is never to refuse the fill of a put that has returned, but a bank cannot tell such a fill from another.

## The model

It has both tables, loans, returns, kept references, fences and refused fills. Six flaws break it, and the prototype's rule is one of them. It found nothing in the design.

## What it gained

Release builds on 8 quiet cores each, with 8 workers, 2 banks and folders in tmpfs. Three runs in turns, in ms a hop.

| | bb87b84a | now |
|---|---|---|
| `relay --depth 1500` | 5.7, 5.1, 8.6 | **0.64, 0.45, 0.42** |
| `line --depth 700 --nested` | 4.9, 4.7, 4.1 | **0.77, 0.77, 0.88** |
| `line --depth 700` | 0.54, 0.53, 0.50 | 0.56, 0.51, 0.58 |

The tables of a line now stay about 2 s after their last use, since a return holds them back for an epoch. Plain ones always did.

`shapes --seconds 1 --workers 4 --slots 5 --banks 1 --disk-rate 3GB`, seeds 41000 to 41035, once each. Six ran at a time, on 5 cores each.

| time over the bound | median | geometric mean | the worst four |
|---|---|---|---|
| bb87b84a | 1.86 | 2.34 | 10.3, 15.5, 18.6, over 20 |
| now | **1.60** | 2.01 | 4.1, 7.6, 10.9, over 20 |
| now, over the bound with saves | 1.42 | 1.61 | 2.6, 2.8, 7.6, 10.9 |

So the targets of 1.5 and 6 are missed, and so are 1.2 and 4 for the bound with saves.

- **41012 and 41014,** at 10.9 and 7.6, put tiny nested tables in one task of five, or in every task, and their tasks take 0.2 to 0.4 ms. We did not trace them. We suspect the allowance, in which each table counts for 32 KiB, and the CPU of a save for each. Saving many tables in one request is the thing to try.
- **41032** was stopped at 20 in both builds. It puts plain tables of 4.4 MB, and its bound takes those to die unsaved. Over the bound with saves it had reached 0.92 when it was stopped, so its true figure there is not known.

### The bound with saves

The first bound gives bytes no CPU, lets a large table go unsaved, and decides that by measured rates: one seed's bound was 0.86 s in one run and 2.72 s in the next. It is unchanged, and a second is reported beside it.
In that one every put of over 2.25 MiB waits for three copies, round figures decide whether a small table is saved, and the cores also make the bytes and send them over loopback. It does not allow the 9 CPU-seconds a GB that our saves take, since that is our cost and no limit.
Escrows can beat it, so it is a yardstick and no floor. A library that outgrows the budget is still free in both.

## Stubs beside escrows

Stubs carry tables from 17 KB to 2 MiB, and escrows could take all from 64 KiB on. We tried that in the same runs, by having such puts skip the unsaved table.

| | stubs | escrows |
|---|---|---|
| `line --depth 800 --table-bytes 100KB`, ms a hop | 0.98, 0.69, 0.68 | 2.51, 2.61, 2.63 |
| `line --depth 500 --table-bytes 500KB` | 1.47, 1.50, 1.43 | 3.32, 3.24, 3.37 |
| `search --blocking`, 60,000 tasks of 1 ms, 300 tables of 100 to 500 KB, seconds | 1.28, 1.33, 1.33 | 1.27, 1.33, 1.37 |

**They stay.** An escrow costs a line about 1.9 ms for each put, even with logs in memory, which makes it 2.2 to 3.8 times as slow. A search that seldom puts does not care. And nested tables travel only as stubs, so `relay` needs them in any case.
