# Where copies come to rest

**The problem.** With [a few machines that last](spot-machines.md#a-few-machines-that-last) and many spot machines, a table has three copies in two domains. Nothing said which domain gets two, and nothing ever moved a copy.
So [churn filled the lasting disks with second copies](bugs/second-copies-filled-the-lasting-disks.md), and a table that then lost its only lasting copy got no other.

**What must hold.** Whatever the history, a healed cluster comes to a layout in which no table lacks a domain while some copy could make room. No move makes a table less safe, and moves end.

## The rules

1. A second copy in a domain goes to a **scarce** one only if no other takes it now. A domain is scarce if another has 1.5 times its disks, or if it is cramped.
2. A repair remembers which disks [had no room](../crates/catalog/src/refusals.rs) for which size. A put always did.
3. If all the disks that could give a table a domain have refused it, its home **demands** room of them. Each then offers its copies to all homes, and says why. Those take its domain for **cramped**, for 20 s.
4. A home [moves](../crates/catalog/src/moves.rs) such a copy if a disk in another domain would leave the table all that it needs. That is an ordinary repair, after which the old copy is [surplus](surplus-copies.md). So there is no new way to delete a copy, and the model of surplus copies still covers it.
5. The new copy is read from the one that stays in the cramped domain. Otherwise a move could leave that domain with only a damaged copy.
6. Nothing moves into a cramped domain, but for a second copy from a smaller cramped one.

## Options

These were weighed on paper, but for the first.

| | |
|---|---|
| Rule 1 alone. | It mends plain churn. But while all spot machines are away, a second lasting copy is the right thing to make, and it stayed. The planted bug `copies-never-move` is this option. |
| Make no second copy in a small domain, ever. | A table would have one copy for as long as the spot machines are away. |
| Always put two copies in the larger domain. | With 50 and 49 disks, one domain would have twice the load. At 1.5 times, it has a third more. |
| Any disk that refuses a copy moves its second copies. | Our first plan. A move can itself be refused, so in a nearly full cluster each disk would empty itself into the next, for ever. One small disk in each domain would also keep copies moving though both domains have room. |
| Move from the fuller disk to the emptier. | It cannot go to and fro. But it stops one move short when the other domain has room for just one copy, and every bank must hear of every disk's room. |
| Move all second copies as soon as the spot machines are back. | Terabytes would move in a cluster that has room for them. And only a disk knows when it may delete. |
| **Move on demand.** | Chosen. The demand goes by way of the disk, since the table that lacks room and the one that can make it may have different homes. |

## What went wrong

- **Moves were to share the repairs' window.** On paper that starved them: the repairs that wait for room keep being refused by the very disks that moves read from, and each holds its part of the window for half a second.
- **A repair that had tried all disks first erased their refusals.** Tables that only wanted a third copy then erased them before the one that lacked a domain had its turn, and room was not demanded of every disk. The placer's test showed it. A refusal is now only forgiven, and counts until a copy succeeds.
- **Two of 3,000 seeds failed, both for the simulator's stand-in of the store.** In one, a disk dated a copy by its sender's clock, which begins with each process, and so took it for new for minutes. That mistake was older, and had hidden some deletions from `--turnover` too.
  In the other, a put that could never get its third copy kept counting on a disk that had gone. A real one fails after 3 s, so the stand-in now begins anew then.
- **An emptied disk fell silent,** and [its copies came back](bugs/copies-moved-to-and-fro.md).

## What it costs

- A put or repair that finds a domain full waits for one move. A copy that a disk has taken in the last 5 to 14 s cannot move yet, and a client's put gives up after 3 s.
- Moves go on for 10 s after the last offer, so more room is made than was asked for. They have a window of 64 MiB on each disk, beside that of repairs.
- Copies do not move within a domain. So a table finds no room if that is scattered over disks in pieces that are too small for it.
- While tables lack both domains, copies move only out of the smaller. If the table that lacks the smaller can never fit, one that lacks the larger is not helped.
