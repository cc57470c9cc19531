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

The sum errs on the safe side: it does not fall as outer escrows become firm, but only when the innermost does. So a line that always has some open pays one waiting put in 17.
A line that stays on one worker never passes a bank, which would take it out of a firm escrow. So a worker that refuses a put asks its bank to say when that is firm.

We first gave the label a byte of its own, which made a worker's task 136 bytes and so a call of `memcpy`. The sum now shares a byte with the flag for a scope.

## The numbers

**Weight.** A full line weighs 16, and an escrow at least 1. It weighs more if its tables take over a sixteenth of 8 GiB, or of a quarter of the putter's disk. The main job's largest tables, of 500 MB, weigh 1 on a disk of 32 GB.
Workers do not know each other's disks, so a putter without one goes by the 8 GiB alone.

**Width.** Many lines side by side each keep their own understudies. So once a bank's open escrows take 64 MiB or an eighth of its frontier, it tells its workers that puts wait, until half is left.

## What is left

A line still keeps up to 16 tables for as long as the outermost save takes, and each of many lines does. On disks that are nearly full those can take the room that this save needs. It then gives up as before, and its task runs again with puts that wait.
