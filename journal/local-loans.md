# Loans within a bank

## The problem, and how we knew

Any worker could lend to any other. So an orphan could be anywhere, and a table that was [held back](loans.md#stray-references) waited for every worker of every bank. A review of fac8da89 counted what followed from that:

- Every worker knew the address and secret of every other: 223 KB each at 4,000 workers, and 16 million pairs of hosts. One death sent three frames to each worker of the cluster, and each had to commit.
- A bank that was down stopped all such frees. That took [circles](circles.md), and those took stamps, rounds of epochs, [relays and detours](bugs/two-banks-apart.md), and [new reserved ids](bugs/old-ids-in-a-circle.md).
  Each was the fix of a bug in the one before, and tables that were older than the outage still waited.

## The options

| | |
|---|---|
| Lend to anyone. | As above. It is in [the lab](../lab/local-loans). |
| No loans at all. | A level of a job that is bound by its depth took [31 ms against 19](loans.md#what-real-machines-showed). |
| Lend within a bank, and map each key to a worker of the parent's bank. | No keyed hop would be logged. But equal keys would meet on one worker *for each bank*, so each bank would fetch a key's table and warm its cache. That breaks what `Place::Key` promises. Not built. |
| **Lend within a bank, and send a key of another bank through the log.** | Chosen. |

The rule was to keep the simpler design unless it cost the main job over 5%. We tried it first in two lines of `fleet.rs`. On 32 quiet cores, three new seeds, in turns:

| | to anyone | within a bank | |
|---|---|---|---|
| `search --shuffle --blocking --task-ms 43`, 640,000 tasks, 80 deep, on 800 workers of one slot and 4 banks: seconds | 37.60, 37.68, 37.74 | 38.20, 37.60, 38.13 | **0.8% longer** on average, and 1.6% at worst |
| its tasks that were logged | 83% | 86% | |
| its workers' CPU for a task | 515 to 564 µs | 447 to 497 µs | |
| `chain`, 8 workers and 2 banks: ms a hop | 0.29 to 0.40 | 1.12 to 1.34 | **3.4 times as long** |

We had expected the main job's keyed hops to cost it more. But while every slot is busy a worker lends little anyway, and most tasks of 43 ms outlive a term and are logged.
`chain` does nothing but hop, and half of its hops now cross between the banks.

`shapes --seconds 0.7` on 8 workers and 2 banks, in seconds, one run each. The bounds moved with the disk's measured speed, so times say more than ratios.

| seed | 7201 | 7202 | 7203 | 7204 | 7205 | 7206 | 7207 | 7208 |
|---|---|---|---|---|---|---|---|---|
| before | 1.54 | 2.00 | 1.46 | 5.25 | 0.87 | 1.07 | 2.81 | 1.41 |
| loans within a bank | **2.91** | **3.33** | 1.76 | 5.63 | 0.93 | 1.09 | 3.13 | 1.61 |
| [no nested unsaved tables](flat-unsaved-tables.md) | 1.89 | **8.96** | 1.20 | 4.33 | 0.78 | 0.97 | 2.32 | 1.34 |
| both | **2.91** | **9.38** | 1.39 | 4.46 | 0.86 | 0.98 | 2.62 | 1.17 |

The two that lose have lines of over 1,000 steps of at most 0.5 ms, and the second also puts a nested table at every fourth. We have not traced why the first loses, since it has no keys.

## What was left to solve

**A worker can still wait for another bank.** A handle that outlives its loan needs a share from its table's home. While that is down, the worker relies on a cover that it cannot name, since it may have been lent
a table that somebody else took out of another. If it then cleared no epoch, its bank would free nothing that a borrower had put, and the disks would fill.

| | |
|---|---|
| The worker leaves, which voids its references. | Its other tasks would lose their work. |
| Its own bank splits the share, since the loan's cover is there. | Not for a table that was inside the cover. That share is at the outer table's home. |
| **A worker says what it has cleared for its own bank's tables, and for all.** | Chosen. A table whose home is here, and that contains nothing, can be the cover of no other, so it goes by the first. Nearly all that is held back is of that kind. |

So one case is worse than with circles: beside such a worker, a new table of another bank, or one with references, waits if a loss has it held back. All others are better, since no table waits for its age.

**Readers still cross banks.** A worker with too many [readers](../crates/sched/src/spread.rs) polled its takers by datagram. With takers only in its own bank, one hot table would have had one bank's slots.
So a poll that no datagram can carry [goes by way of the leaders](../crates/server/src/deals.rs), unlogged, addressed to a worker or to a key. That also replaced the guess that a worker made where UDP is blocked.
A dealer no longer hears that a helper has died, so it drops one that leaves four polls unanswered.

**A write-off concerns every bank.** A lost table no longer keeps what was inside it, and a worker anywhere may have taken that out. The inner table's home now sends each bank a share to hold back. So credit does the counting, and no bank needs news of another's epochs.

**Two things would still have told every worker of every death.** The allowance for unsaved tables depends on the cluster's failure domains for each worker, so leaders now work that out, and tell it only when it has changed by a sixteenth.
And a feed that withdrew a disk sent a listing to all of its listeners, though no worker follows disks.

## What it saved

The bank's epochs went from 299 lines to 75, and from eight fields to three. Banks exchange no epochs and no claims, datagrams have no stamp, and a revoked worker's secrets need no rule between banks.
[The model of loans](../models/src/loans.rs) always had one bank, and is now the whole protocol.
