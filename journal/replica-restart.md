# A replica that comes back

**The problem.** Raft assumes that a replica never forgets. A disk that was restored from an image, or lost its last
writes, looks perfectly sound from inside. The model (`models/src/restart.rs`) loses a committed entry in six steps
with plain Raft, and in six if the restarted replica is only barred from voting: it can still acknowledge a deposed
leader.

**The rule.** A Raft id lives no longer than its process. Then no id ever forgets, and Raft's own proof holds. The
disk holds neither an id nor a vote, only a term and a log, which a new id may use to catch up faster.

1. *With a leader*, the new id becomes a learner, catches up, and takes its seat by joint consensus. A spare takes a
   dead replica's seat by the same code.
2. *Without a majority of living ids*, there is a **roll call**: an election that needs every seat. A committed entry
   was on a majority of the disks and only a minority are bad, so the best of *all* logs has it.

**Options that we did not take.**

- *Keep the id, and recover as in Viewstamped Replication.* It needs no change of seating, but a promise made just
  before the crash can be forgotten, and mending that means tracking every replica's restarts: fresh ids by another name.
- *A roll call of a majority*, or of all but one, so that a bank could come back from a power loss without a machine
  that stays dead. The missing disk may be the only good one with the last entry. So we wait, say for whom, and accept
  a blank replica at that address as the operator's word that its disk is gone.
- *Trust a clean shutdown.* An image of a cleanly stopped replica is as old as any other.

**Each part of the roll call is needed.** The model loses an entry without any one of them:

| without | what happens |
|---|---|
| every seat's answer | the caller and a rolled-back replica overrule the one that has the entry |
| comparing logs | the caller lacks the entry |
| calling ids that were learned beforehand | two calls overlap: a replica answers one, forgets, and answers the other (11 steps, two restarts) |
| retiring the old seating | a process that was replaced but still runs helps one who answered to win an ordinary election |

Our first idea, "hear from every replica, then take the best log", has only the first two.

**What the model leaves out**, and how the code deals with it:

- *Who is "every seat"* when the last change of seating may or may not be committed? The joint one of the two.
- *The best log may be a learner's*, if a leader sent an entry and died before its own sync. So after 1.5 s a replica
  without a seat may hold the roll call too. It steps down once the seats are handed out. Nobody holds one while
  [an ordinary election could be won](bugs/majority-without-a-leader.md).
- *A majority of blank disks* is refused, since it is known to be beyond the rule. A majority of *old* ones cannot be
  seen from inside. Then a replica that has a newer commit, or a worker that has a newer ack, halts the bank.
- *Creation* writes a first entry, with a random lineage, on one disk. Blank replicas copy it only from a replica that
  has never voted, so a bank that has run cannot be begun again by wiping disks.

**Evidence.**

The model has three seats, and found no lost entry at any of these sizes. The first three run with the tests.

| terms | entries | restarts | a replaced process still runs | states |
|---|---|---|---|---|
| 2 | 3 | 2 | no | 1,166,563 |
| 3 | 2 | 2 | no | 2,561,398 |
| 3 | 2 | 1 | yes | 1,394,858 |
| 3 | 2 | 3 | no | 13,413,203 |
| 4 | 2 | 2 | no | 14,118,506 |
| 3 | 4 | 2 | no | 53,957,757 |
| 3 | 3 | 2 | yes | 154,647,489 |

The real code passed 50,000 seeds of `crates/consensus/tests/faults.rs`: 1, 3 or 5 seats and up to two spares, under
kills, power losses, old and blank disks, pauses, cuts and slow disks, and then a leader within 3 s of the calm.

The same random test caught each of three bugs that we planted in the real code: a replica that keeps its id (first at
seed 17), a roll call that ignores logs (seed 1), and an ack before the sync (not until seed 718).

**The price.** A bank of three with one replica down stops if another one restarts, until the first is back or
replaced. Plain Raft would carry on, at the risk above. A spare shortens that window to 10 s. Since then, a replica whose
machine stayed up [keeps its vote](keeping-the-vote.md).
