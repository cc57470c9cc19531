# A replica that only lost its process

**The problem.** [A replica that comes back](replica-restart.md) had no vote until it had caught up, after every start. So with one
replica of three off, a mere crash of a second process stopped the bank, though the promises said that it works while most replicas do.
An outside check found it. And if the first was off for good, the only way on was a blank replica at its very address.

## Keeping the vote

A process may keep its predecessor's Raft id if it has forgotten nothing, because to the others it was then only paused. The question
is what can prove that.

| proof | |
|---|---|
| The machine has not restarted (its boot id) | Wrong: a folder can be swapped for an old copy while the machine stays up. The model loses an entry in 6 steps. |
| The leader remembers how far the follower had come | It says nothing of votes, and does not help when the leader is the one that restarts. |
| A counter on a second disk | That disk can be in the same image. |
| **A mark in shared memory** | Chosen. No backup has it, and it dies with the machine. |

The mark has the id, the term, the vote, the last roll call answered, and the last entry on disk. The model loses an entry without the
position, the vote (7 steps) or the roll call (9 steps). It costs one small write to memory whenever one of them changes, before
anything that vouches for them leaves the process.

Two first ideas were dropped on paper:

- *"The disk's log is at least as good as the mark's."* A log that ends in a later term may lack entries which the present leader believes
  that this id has, and a heartbeat would commit others in their place. The disk must **contain** the marked entry.
- *"Mark what Raft calls persisted."* An acknowledgement can leave for entries that were written, while Raft already has others in place of
  the last of them and so counts none as persisted. We mark the writes themselves.

The first counterexample that the model gave was its own mistake: an old disk that had a commit index from a later term than its own. The
two are written in one record, so no disk can be like that. It had been out of reach only because no leader stepped down within its term.

## A disk that is gone

With a machine restarted and another off, no rule can help: the one that is off may have the only copy of an entry. Only an operator can
say that its disk is gone. A roll call then leaves that seat out, and the leader gives it to a spare in the ordinary way.

The word must not outlive its truth. If only the caller needs it, the model loses an entry in 10 steps: the seat is filled again, commits
with a third replica, and that one is rolled back. So the word lives only in a process's memory, and **every** member of the roll call must
have it. A flag on the spare, "I stand in for that address", was rejected for the same reason: it would stay in a service file.

## Evidence

The model found no lost entry at these sizes. Where processes resume, they may do so any number of times. The first two run with the tests.

| terms | entries | other restarts | resuming | declarations | a replaced process still runs | states |
|---|---|---|---|---|---|---|
| 3 | 2 | 1 | yes | no | no | 2,873,853 |
| 3 | 2 | 2 | no | yes | no | 7,403,277 |
| 3 | 3 | 1 | yes | no | no | 16,589,802 |
| 3 | 2 | 3 | no | yes | no | 41,451,073 |
| 3 | 2 | 2 | yes | yes | no | 54,488,521 |
| 3 | 4 | 1 | yes | no | no | 71,143,215 |
| 3 | 2 | 1 | yes | yes | yes | 132,178,605 |

**What is left.** With one replica off, the restart of a second *machine* still stops the bank, and the promise now says so. A VM that
is resumed from an old snapshot of its memory rolls the mark back with the disk. That was beyond the rule before, too, for a running replica.

## The rules in full

**If only the process restarted, it keeps its vote.** The proof is a token in `/dev/shm`, which counts only with the same machine, user, `--dir` and `--advertise`.
A container keeps it only if its `/dev/shm` outlives it.

A bank that waits for a replica does not give its seat to a spare by itself, since it cannot know that the replica is not
merely cut off. Nor does an empty folder at that address do, since it may have been wiped after the seats moved to replicas that are not back yet.

`disk-gone` needs no leader. It is refused while a replica answers at that address, unless its folder is empty and the bank has no leader.
