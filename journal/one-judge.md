# One judge of disks

**The problem.** A worker's exit code 0 and the success of `drain --wait` both say that a disk may be wiped. Each had its own code for that, and they drifted apart.
The drain's wanted a copy [read whole](leaving.md) only since the time at which a *named* disk had begun to go. The disk of a worker that is down cannot be named, so it had no such time, and "unknown" passed for "sound".
With two of three workers down and the third's copies damaged near their ends, the drain succeeded.

| option | |
|---|---|
| Give absent disks a time in the drain's code | One line, and the two would drift again. They also differed in whether to wait 2 s for more disks to join. |
| Replicate which *disks* are leaving, and answer a drain from the workers' releases | A worker that is down lists no tables and has no rounds, so the home would have to play it. And nothing says which absent disk is on which host: a drain would mark them all, in state that someone must clear when one returns. |
| **One function that judges a table, and two callers** | Chosen. No stored state changes. |

The [judge](../crates/catalog/src/placer/judge.rs) takes the disks that go, since when they have been going, and how recent a sample must be. None of those is optional. The callers differ only in the last: a worker has rounds, and an operator repeats the question.

**Cost.** A record keeps up to three absent disks, and nothing tells those from disks that went long ago. So in a fleet that has lost or drained machines, every drain has the copies of those tables read too.
We had left them out for that reason. To take a disk off a record once it was found needless would pay that only once, but would also forget a copy that may yet be the last. That is untried.

## Reads that never settled

One of three workers with 50,000 tables of 2 KB got SIGTERM, and exited with 1 after its 30 s. We hoped that one judge would end that too, but it had its own cause.
The home asked again for every unanswered copy each 0.9 s. A node sends one answer for each turn of its loop, so the answers queued there, and the disk read again what it had answered already.

Now a worker owes at most 1,024 answers, and is asked again only after 0.9 s without any. Answers in batches would have moved the point of collapse, and not removed it.

That was not all. In an unoptimised build the reads then settled after 45 s, but the leader stayed busy for 30 s more, until it was replaced. The worker listed all its tables each second, however long the home took to read them. Now the pause grows with the list, to 10 s for 50,000.
The unoptimised leader still could not keep up, on a crowded machine, even with 10,000 tables. There the reads went on for ever: after one delay, late answers did not count as word from their worker. Now they do.

A profile of an optimised leader then showed most of its time in draws for repairs that have no target: every list queued each table anew, and each then cost dozens of blind draws.
A hand-over now first asks the judge's own question, whether the disks that stay could do better. Each figure is one run, on four cores of a machine with a load of 100:

| build | tables | d30d071b | rationed reads | and late answers | and no futile draws |
|---|---|---|---|---|---|
| optimised | 10,000 | 0 after 8 s | 0 after 6 s | | |
| optimised | 50,000 | 1 after 33 s | 1 after 32 s | 0 after 26 s and 18 s | |
| unoptimised | 10,000 | | | 1 after 34 s | 0 after 16 s; beside a build and two simulators, 1 after 33 s |

The cells give the exit code. The work still grows with the tables, and every round judges them all again, so the known issue stays for a machine that is slow enough.

## A drain that gave up on a sound hand-over

A worker whose `--drain-timeout` has run out joins again, and goes on handing over. The command took that for a lack of room, and failed after 30 s of a hand-over that needed 48 s.
Homes now say how many short tables are being copied. The command fails early only after 10 s in which none was, and none has stopped being short.
