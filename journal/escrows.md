# Escrows: work goes on while its table is saved

## The problem, and how we knew

The customer's slice used 61% of 800 machines. A few chains release most of its work, and one step in twelve of each puts a large table. The slowest chain spent 59% of its time saving, 21% queueing, 14% making tables and 6% working.
[Three rounds of tuning](slice-on-a-fleet.md) did not move that, and loopback does not show it. [The rig](../bench/rig.py) does, in two minutes: 256 network namespaces with links of 22 Mbit/s, 16 banks, and tables a fiftieth of the size. It gave 62%, with 66, 11, 16 and 6% for the same four parts.

Nothing tells a chain from its bushes, so a chain advances only as fast as those are explored, and that takes a quarter of the fleet. Holds and loans let work run ahead of a save, but stay in one bank, which is a sixteenth.

## The options

Percent of the slots at d30d071b, one run each, with prototypes.

| on the rig | seed 3 | 4 | 9 | at depth 550 |
|---|---|---|---|---|
| puts wait | 65.4 | 59.9 | 60.6 | 53.4 |
| holds for large tables, released in strides | 69.1 | | | |
| and held keyed tasks stay in their bank | 70.2 | 60.4 | | |
| puts wait, on links 2.7 times as fast | | 83.8 | | |
| escrows | 89.6 | 88.1 | 89.0 | 92.4 |
| and banks serve the shallowest first | 88.9 | | | |
| **escrows, and readers go to the putter** | **92.0** | **89.3** | **90.7** | **94.1; 95.7** |
| tables that cost nothing | | 95.8 | | |

The real tree on ideal slots gives the limits. There the slice has 56% if puts wait, and 63% if an oracle also runs the chains first. Saves of 1.4 s, the least in which a putter can send its table once, would give 89%.
Unsaved work that stays in its bank gives 94% with 4 banks, 83% with 16 and 78% with 40, so four banks hide the gap. Work that may go anywhere gives 94 to 97.5%, and the rig's shorter job 95%. The root makes two tables alone, so nothing passes 99%.

We also thought of making a lost table again, and checking its digest. That needs no account. But a task need not be deterministic, and one that is not would fail its job for a machine's death.

## Beside the scope, and not one

The prototype took an escrow for a scope, in 290 lines. That is tempting: cancelling, closing and audiences are all there.

| | |
|---|---|
| An escrow is a scope | A member then has no share of its real scope, so it can never leave. Results get a scope's limit of 4 MiB, waits for shared goals name the wrong account, and counts climb through every ancestor. |
| A label without an account | No share to carry, and a bank need only know which escrows are open. But nothing says that all members have ended. A table in `cx.kept` is never freed, so the verdict would wait for its save. |
| **An account beside the scope** | Chosen. Once it is firm a bank strips it from each task that passes, which is from then on like any other. So all that cannot be undone needs only to wait, and no other feature has to know. |

An escrow is then a pen for reports, and knows nothing of what is in them. Marks ride along, so [the second witness](marks.md) of the job or scope sees a report that leaks, doubles or vanishes. It needed no sum of its own.

**Who opens it.** An id that is reserved in advance would let first members start at once on their parent's worker. But then members and their reports could reach a bank before their escrow does. Instead the run finishes with no effects, and lists a copy of its task before its children, as for a scope.
That costs the first members one commit. So holds and stubs stay for small tables: without stubs the prototype took 9.5 ms a hop of `line` with 200 KB, against 0.75 with them.

**The label has grown by eight bytes.** A worker moves a task several times, and over 128 bytes that becomes a call of `memcpy`. So a payload now allocates from 25 bytes on, and not from 33.

[The bank's side](escrows-in-a-bank.md) and [the put's](puts-that-return.md) have pages of their own.

## The model

[It](../models/src/escrows.rs) has an escrow in a scope, and in that a scope and another escrow. With two deaths it has 1.3 million states, and each of nine flaws breaks it.
At first reports travelled, and with one death it had not ended after four minutes. A report on its way holds its shares, and can only put off a closing, so now they arrive at once.

The model did not find the plan's [one mistake](escrows-in-a-bank.md#a-wrong-guess-a-void-member-need-not-warn-its-scope). In it, whoever drops a continuation knows why. The mistake was in a bank that has not heard yet.

## What it gained

The first run of the real design gave 90.5% on the rig, on a machine that was busy with other work. With a machine killed every 3 s it gave 90.1% of the live slots, and with scopes and results 87.4%. Nothing was tuned.
A chain now spends no time saving. Slots are 95 to 100% taken but for the first 2 s and the last 4.

[Three new seeds](earlier-figures.md#the-main-job-on-narrow-links) at 3e1dc6b9 gave 87.9 to 89.2%, where 411e3a28 had 53.7 to 63.4, and 92.4 to 93.7% at the slice's length. So both targets are missed by about two points.
Three rigs shared that machine, whose host was short of cores meanwhile. That build also puts more tables early than the first. We have not told the two causes apart, and tried no cure.
Since then early saves [take turns](past-checks.md#escrows), which was not timed.

## What it costs elsewhere

Seconds, on 16 quiet cores with 8 workers and 2 banks, in turns, with seed 9511. The newer build also has pairing and rewinds.

| | 411e3a28 | 588ee8d4 |
|---|---|---|
| `search --blocking`, 1.5 million tasks of 0.5 ms | 8.0, 8.3, 7.9 | 7.7, 8.9, 7.7 |
| the same, 100,000 of 20 ms, with tables of 10 to 100 MB | 6.0, 7.0, 6.5 | 6.4, 6.6, 6.6 |
| `scatter --tasks 3000000` | 4.5, 5.0, 4.5 | 4.7, 4.3, 4.7 |
| `uts --tree T1L` | 1.42, 1.57, 1.57 | 1.66, 1.49, 1.64 |
| `chain --depth 5000` | 0.61, 0.67, 0.69 | 0.61, 0.61, 0.63 |
| `relay --depth 300` | 2.3, 4.8, 2.6 | 4.2, 4.0, 4.6 |
| `line --depth 2000` | 0.99, 1.05, 1.01 | 0.99, 1.01, 1.22 |
| `tables`, 2 GB | 6.2, 6.9, 6.1 | 5.9, 5.8, 6.7 |
| `library` | 2.6, 2.9, 2.8 | 2.1, 2.2, 2.2 |
| `lemmas --goals 100000` | 1.07, 1.11, 1.01 | 1.06, 1.19, 1.14 |

Only `library` lies outside the old range. The median of `relay` is 1.6 times the old one, but its runs differ as much within a build, and its nested tables open no escrow. That is not traced.
On loopback the search with large tables gains nothing, since its saves share the cores with all else.

## The rules in full

| | a small table | a large one |
|---|---|---|
| Which | All that fit in about 2 MiB for each worker, or less in a large cluster. On a slow link, or beside the save of a large one, only those under 64 KiB. | Any other of 64 KiB or more. |
| Its run's descendants | are **held**: they go on in the putter's bank, but none is committed. | run anywhere, in an **escrow**: what they count and emit waits there. |
| They count once | the table is saved, or they have dropped it. | the table is saved or freed, or they have all finished. |
| A reader on another worker | gets it from the putter. | [is moved](../docs/tables.md#reading) to the putter, or waits for the save. |

A table that is freed first is never saved. No verdict waits for the save of a large table, and a worker that leaves or restarts finishes its saves first.

**A put waits for its save** in these cases, and then gives any error itself:

- Its bytes are a large file's.
- The machine's unsaved bytes fill half the `--memory-budget`, and the worker has its part of that, or 32 of its large tables are unsaved. It saves two at a time.
- The disks have lately been full, or the worker is leaving.
- The task is sticky, a clean-up or over 256 KiB, has special [needs](../docs/resources.md), or has flushed, or an earlier run of it was hindered.
- The run has made one of the calls of the first row below.

`start_put` lets a run go on during such a save, and `finish_put` then waits for it and replaces any copies that have been lost since. It may fail if the table is of a file that has changed since.
It also waits for a table of under 64 KiB.

**What cannot be undone waits for large tables, inside its call.** The run leaves its slot meanwhile, and the wait does not count toward a time limit.

| the call | waits for |
|---|---|
| `flush`, `checkpoint`, `spawn_once`, `wait_for`, `wait_as`, and a `spawn` or `emit` that [sends much ahead](../docs/limits.md#what-slows-a-job-instead) | the tables that the run passes on, and those of every escrow that it is in |
| `emit`, an offer, `put_with`, `put_object` | the tables that it names |
| `limit`, `on_failure` | the tables that it names and that this run has put |
| any call that passes on a reference from `cx.kept` or a `static` | that table |

**A save that cannot succeed is given up,** and its task runs again with puts that wait. That happens if the worker cannot reach the disks, if a writer's file fails, or if the disks stay full for 5 s or as long as the run had worked.
If a run has left a reference to a lost table in `cx.kept` and a later run uses it, that worker joins anew, which empties `cx.kept`.
