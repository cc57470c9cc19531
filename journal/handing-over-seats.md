# Handing over seats

## The problem

A spot machine lasts about two hours. A replica took SIGTERM for a crash, so its bank ran a seat short for the 10 s before a spare was used, and then for the catch-up.
Notice to two of three lost the bank. And once the first bank's three addresses were gone, no new node could join.

## The hand-over

| | |
|---|---|
| Exit, and have the leader use a spare at once | The bank is still short for the whole catch-up, and two at once still end it. |
| Add a fourth voter, and then drop one | Every rule about seats and roll calls would have to allow for four. |
| **Stay and vote, and be replaced as a dead replica is** | chosen: joint consensus already swaps any number of seats in one step |

The notice is one flag in what a replica says of itself. Nothing of it is in the log, so a restart withdraws it, and a new leader needs no word from the old.

**When may it go?** Not when it sees itself without a seat. Configurations take effect when they are applied, so a seat that has not heard of the last commit still counts by the joint one.
If the two that left are gone and the leader dies, the two new seats have all the data and can elect nobody. And a spare that sees itself without a seat may be about to get one. So the leader releases a replica,
once it has heard the notice and every seat that answers, and a majority, has the change on its disk. [The planted bug](../sim/planted/released-too-soon.patch) leaves that wait out. Nobody is released behind a barrier, since the next log forgets those changes.

At first it was enough that they had heard of it. 150 seeds of random faults passed, and seed 513 did not: the power failed before a slow disk had the commit, and the roll call then wanted the disk that had gone.

A dead seat takes any spare that has the log, since a slow vote is better than none. A live one waits until the spare keeps up, and comes second if spares are scarce.

**SIGTERM cannot say whether the disk goes too.** To wait for a spare is right on a spot machine, and would make every restart of a bank without spares take 30 s. To wait only if the bank would lose its majority
would do that to every shutdown of a whole cluster. So it is a flag, `--wait-for-spare`. `allback drain` is unambiguous, and always waits. SIGINT is the quick restart, which systemd can send by `RestartKillSignal`.
At first a replica exited with 0 even if its time had run out, which a script takes as leave to destroy the disk. It now exits with 1, as a worker does.

With a small state, TLS and a search running, all three seats of a bank changed hands in 46, 63 and 262 ms, from SIGTERM to the last exit.

## Finding the cluster

Nodes with a link already learned new addresses. Reading found these gaps:

- A dial of a name stopped at the first address that accepted it, and hung at one that was gone. The leader's list then replaced the name for good.
- A spare named nobody, though after a few hand-overs it may be all that `--join` has left.
- A client that had opened no line to a bank kept that bank's addresses of the day it connected.
- A worker kept every address that the first bank ever had, and dialed them all when it was lost.

To pick one of a name's addresses at random for each dial would have needed no plumbing. But a link to a useless replica stays open, and `stop` would give its orders to a different machine each time. So names and files are
taken apart before anything is dialed, and again each second while a node is lost. A registry of our own would be one more thing that has to outlive the machines.

## The rules in full

If the spare fails before it has saved the last entry of the change, the old replica keeps the seat or gets it back. After that the seat is the spare's, even if the old replica has yet to exit.
A spare that lags gets the seat only after 15 s, so give more notice than that. **The replica exits with 0, or with 7 after `drain`, only then.**

| after | with no spare | exit code if its folder is still needed |
|---|---|---|
| SIGTERM | It ends at once. It waits 3 s if it hears no leader, or a spare was catching up. | 10 |
| SIGTERM, with `--wait-for-spare` | It waits for one. Use this on spot machines. | 1 |
| `allback drain` | The command fails and says so. The replica waits for one, without a limit. | It does not exit. |
| SIGINT, or a second SIGTERM | It ends at once and keeps its seat, spare or not. Use this for a restart, as the systemd unit does. | 10, but 1 after SIGTERM with `--wait-for-spare` |

A spare with room on its disk comes first. If it takes long to catch up, a second spare starts too, and the quicker gets the seat.
