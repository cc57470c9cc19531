# Bounding escrows

## The problem, and how we knew

[During one long save](bugs/nothing-bounded-escrows.md) a line opened an escrow for every table, and none could end. They filled the frontier and the disks, and delayed the verdict by up to 25 s.
A bound must not slow the main job, whose chains gain all their speed from running ahead of their saves, and it must not deadlock.

## What waits

| at the bound | |
|---|---|
| The bank keeps the new escrow's members back | No task would run, and no verdict come, for as long as a save takes. |
| The put waits until the line is firm | The whole job would wait for the one slow save, which may itself wait for room that the line has taken. |
| The newest escrow is made void | Needs nothing new, but every such task would run twice. |
| A saved escrow is merged into the one around it | It frees the most. But a merged one can no longer be void by itself, its members would have to learn a new account at every bank, and depth would still be unbounded where saves are slow. |
| **The put waits for its own save** | Chosen. The run then opens no escrow, keeps nothing, and its children stay in the one that it is in. It waits for no other task or escrow, so there is no new way to deadlock. |

## Who knows how deep a line is

A line's escrows have their homes at many banks, and a worker must decide at once.

| | |
|---|---|
| Every bank hears of every open escrow and its parent | Exact, but a third message to all banks for each escrow, and more to mend when a bank comes or goes. |
| A put asks its bank | A commit's time for every early put. |
| **Each member carries a sum** | Chosen. An escrow's sum is its own weight, and that of its understudy unless the escrow around it is firm by then. |

The sum errs on the safe side: it does not fall as outer escrows become firm, but only when the innermost does. So a line that always has some open pays at least one waiting put in 33.
A line that stays on one worker never passes a bank, which would take it out of a firm escrow. So a worker that refuses a put asks its bank to say when that is firm.

We first gave the label a byte of its own, which made a worker's task 136 bytes and so a call of `memcpy`. The sum now shares a byte with the flag for a scope.

## The numbers

**Weight.** A full line weighs 32, and an escrow at least 1. It weighs more if its tables take over a 32nd of 16 GiB, or of a quarter of the putter's disk. The main job's largest tables, of 500 MB, weigh 1 on a disk of 64 GB.
Workers do not know each other's disks, so a putter without one goes by the 16 GiB alone.

**Why 32.** We first chose 16, by reasoning that a chain's line is a few escrows deep. But the sum is not the depth, and [the rig](../bench/rig.py) showed that chains seldom let it fall.
Both runs had `--slots 48 --depth 275` and seed 7301, in a build with little optimisation, on four cores that also ran tests. So their times say nothing.

| | escrows | with a sum of 16 or more | of 32 | the most that were open at a bank, and their bytes | the chains' seconds in puts |
|---|---|---|---|---|---|
| no bound; 256 machines, 16 banks | about 1,650 | about 170 | 6, and none had more | 51; 36 kB | 0.1 at most |
| a bound of 16; 64 machines, whose links the saves overfill, and 8 banks | 1,609 | 26 | | 11; 78 kB | 22.8, 5.0, 0 and 0 |

So 16 would have had the main job's chains wait, and 32 hardly does at that length. Twice as many would break P5: each link of a line took 0.1 s to be paid with 24 MB of results.
**Not measured:** the rig's share of the slots with this bound, at its full size and beside the build before; and longer jobs, whose chains will reach the bound now and then. If that shows, the sum must fall as outer escrows become firm.

**Width.** Many lines side by side each keep their own understudies. So once a bank's open escrows take 64 MiB or an eighth of its frontier, it tells its workers that puts wait, until half is left.

## What is left

A line still keeps up to 32 tables for as long as the outermost save takes, and each of many lines does. On disks that are nearly full those can take the room that this save needs. It then gives up as before, and its task runs again with puts that wait.
