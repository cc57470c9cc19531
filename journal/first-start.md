# No folder has the right to a bank's first start

**The problem.** Three losses had tests, and we had called two of them beyond a fix.

- An image from just after `bank create` came back beside two folders that had been released and wiped. It founded the bank again, with 0 of 1 jobs.
- Two images from just after a restore did the same beside one wiped folder.
- One backup was restored twice under one name. A folder that was left from the first time won the roll call, and undid the second.

In the first two, the folders and commands are those of a sound first start. [We took that](empty-folders.md) for a proof that nothing could help.
It shows only that nothing *in the folders* can. The cause of the third was that both restores had the same lineage, a hash of their name.

## The right

| option | |
|---|---|
| A note with its own time of birth, and a note that a spare has heard a leader | We had both. An image of a disk keeps that time, and a wipe takes the note along. Both are deleted. |
| An offer that ends after an hour | It stops a bank that is started the next day, and misses an image that comes back sooner. |
| A command that calls the running seats, as CockroachDB's `init` does | Safe. But it swaps two steps of the manual, adds one to each restore, and breaks about 30 scripts of ours and every script of a user. |
| **A right in the machine's memory, which is used once** | Chosen. `create` and `restore` work as before, unless a reboot or another container comes between them and the start. |

`create` and `restore` put a file in `/dev/shm`, and its random name in the folder. So a folder may be moved or copied, and all its copies share one right.
The fleet guide creates as root and runs as `allback`. So the file is in a folder that every user can write to and no other can list, and whoever can read its name can spend it.
At first the file itself was writable, by all if root had made it. Any user could then destroy it, or make it anew for an image. And if an ordinary user had made it, the service's user could neither use nor renew it, not even with root's help.

**The right is needed only to count on an empty folder.** If every seat has a log, the ordinary roll call is safe. So `up` needs none: it writes the first entry into every folder.
Nor does a restore of all the folders, on any machine. A bank of one seat needs none either. Its early image is an old disk, of which it bears none, and looks just like a sound one after a reboot.

- **A new bank** has one right. Its holder offers the first entry, and spends the right when every seat has that. No roll call is held before.
- **A restored bank** has one right for each folder. An empty folder answers only if most seats had theirs while its process ran. Each replica spends its right before it answers.

**Without the right** the bank waits, and says so. `allback bank first-start` renews it, and is refused where the folder shows that the bank has run. Kubernetes always needs it, since its job and its pod share no memory.

**The right goes before the note that names it.** At first the note went first. A founder that was killed between the two removals then ran on without knowing of its right, which stayed in memory.
An image of its folder beside two wiped ones founded the bank again, with 0 of 1 jobs. The models take the spending for one step, and so missed it. A test now kills a real founder before each removal.

**Our wrong guesses.** One right seemed enough for a restore. But a folder that was restored and then overlooked keeps its right for ever. And it seemed better to spend a right at the first entry, so that a roll call which fails could be repeated.
But a seat that answers and never gets that entry then keeps its right, and with the overlooked one makes a majority. So the caller remembers which empty *process* was excused, and can call again.
That left a wait for `disk-gone` after a kill in that roll call, so the empty folder [now saves its excuse](bugs/kill-in-a-restores-first-roll-call.md).

## The emblems

| option | |
|---|---|
| One command draws a lineage for all running seats | As above. |
| The first roll call draws a lineage | A seat that answers and misses the entry is then a stranger, and so is each image of the restore. |
| A log that has run refuses seats of which most have no entry since the restore | That also describes one slow seat beside one old disk, which a bank must bear. |
| **Each folder draws an emblem, and the first roll call records those of all who answer** | Chosen. |

Two logs that have run are strangers unless their emblems are the same. A folder that has not run answers a log that has only if its emblem is among that log's.
So an image is an ordinary old disk, and a folder of a later restore is not. A leader still fills such a folder: otherwise a restored spare, or a seat that is restored late, would have to be emptied.

The emblems are an optional field of the portable state. Banks that have run have none, and need no step.

**What the name still does.** Workers and other banks get their provisional id from it. And two folders that have *not* run, from two different backups under one name, look like a seat and one that lagged at the backup. So the manual still asks for a new name.

## The evidence

`models/src/first_start.rs` has 132 states for a new bank and 14,642 for a restored one. It catches the old rule for each, both wrong guesses, and a restore without emblems.
It leaves out terms, so `crates/consensus/tests/first_start.rs` tells the same stories with the real code, and kills a replica at 150 moments of a founding.
The simulator's banks are founded with the right. It restores no backup, and both renew the right at once after a power loss, so one story cuts the power at 150 moments without that.
