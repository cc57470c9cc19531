# An empty folder answers for no seat

**The problem.** Take a power loss after which A and B have logs, and C is empty. Either C's disk was lost and A and B have everything. Or [the seats have moved](bugs/former-seats-rolled-a-bank-back.md), A never heard of it, B is old, and C was wiped with leave. The three folders can be the same in both cases, byte for byte. So no rule can go on in the first and wait in the second.

| option | |
|---|---|
| A replica that loses its seat sets its log aside, or notes it | A may never hear. And once C has set its log aside, nothing stops A and B. The model loses an entry. |
| C is released only once A has heard | A is dead, so no later hand-over would end. |
| An empty replica waits for all in its `--peers` | They need not name the new seats. |
| Each log has an id, which its seat records | Safe, and needs `disk-gone` just as often. It changes what a stop stores. |
| **An empty folder is absent until `disk-gone`** | Chosen. No stored format changes. |

**Our first guess was that this is enough.** It is not: a wiped folder must also never come to hold an old log. So a leader drops the first entry from memory, which makes it send a snapshot, and sends none from before a seat moved. The founding entry is copied only when every seat answers and none has voted.

**Two empty folders still answer,** because their disks are known to be among those that may go bad. One has just found its log damaged or outdated. The other is a learner in the caller's committed log, so a leader saw it while the seat was still there. So does any in a bank that has had no leader since it was restored, which may lack a minority of its backups.

**The limits.** `disk-gone` for a wiped folder, beside an old disk, loses entries: the manual counts it as a second bad disk. And if every other founding address is empty, and no present seat answers, a copy of a folder from before the bank's first election founds the bank again. Nothing tells that from its creation. The same holds for two folders that have not run since a restore.

`models/src/moved_seats.rs` has five addresses and up to six entries. It is a model of its own, since `restart.rs` takes half an hour with one more entry or restart.

## What its reviews found

Two models read the tests that changed with this rule. No check of safety was removed, but these are looser, and are yet to be made strict:

- The storms and the simulator declare every empty folder gone, whether or not the bank asks for it. So a needless wait passes. They should declare only what `Need::SeatsFolders` names.
- `a_second_restart_during_a_rejoin_only_costs_time` has an operator at every gap.
- The last loop of `without_a_spare_or_at_an_interrupt…` accepts 0 or 10, whichever the log says.

One of them also found two bugs on real processes, which are [known issues](../docs/known-issues.md). Both come from `found_damage`: it is lost at a restart, and it is set for a log that is merely outdated.

`crates/replica/tests/power_loss.rs` hung under this rule, since its state machine took no snapshots, and an emptied replica is now filled from one. It takes them now. Its faults and its demands are as they were.
