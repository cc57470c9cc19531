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

## What entitles an empty folder

**Our second guess was a flag in memory,** set for a log that was damaged or outdated. It was wrong both ways: [a restart lost it](bugs/damaged-log-needed-an-operator.md), and [an upgrade set it in every spare](bugs/outdated-log-answered-for-a-seat.md). An empty folder now keeps its past in a file, which a wipe takes along.

| its past | it may |
|---|---|
| It found its log damaged | Answer, until it hears that it is a spare. Its disk is one of those that may go bad. |
| Its log is another release's | Answer as that log would: if it had entries, and none after the caller's last stop. |
| None | Take part in [a bank's first start](first-start.md). |

Any may answer if it is a learner in the caller's committed log, since a leader saw it while the seat was still there.

We could have let no outdated log answer, but each seat that misses a stop would then need `disk-gone`. And a barrier cannot name those that miss it, since it is written first. So the layout of a log's records, which no release has changed, now has to stay readable.

**The limits.** `disk-gone` for a wiped folder, beside an old disk, loses entries: the manual counts it as a second bad disk.

`models/src/moved_seats.rs` has five addresses and up to six entries. It is a model of its own, since `restart.rs` takes half an hour with one more entry or restart.

`crates/replica/tests/power_loss.rs` hung under this rule, since its state machine took no snapshots, and an emptied replica is now filled from one. It takes them now. Its faults and its demands are as they were.
