# Evening out the workers

## The problem, and how we knew

A worker joins the bank that has the fewest, and stayed there for good. A start in no particular order left 59 at one bank and 5 at the other. Keys are divided equally among banks, so those 5 had half of all keyed tasks.

## What we built

Every leader knows each bank's count from the [feeds](feeds.md), so all make the same plan with no word between them, and each asks its own workers for its part. A worker [moves](../docs/banks.md#workers-even-out) as it does when its bank is retired, with one
difference: it never gives up a running task for that. If its tasks do not end in time it goes back to work, and next time waits twice as long.

## What we did not build

- **Moving an identity with its tasks and handles.** Nothing would have to drain, but it is a new way for credit to move, for something that happens once.
- **Asking the first bank for a new referral.** It counts those whom it has referred for 30 s, unless it sees their disks arrive, and it sends a known disk back where it was.
- **Weighting keys by each bank's workers.** Every join would move keys in every bank, and the fuller bank would still have most of the commits.

## What went wrong

At first a worker that was draining did not count. With two workers at one bank and none at the other, asking one made the banks look even, and the 10 s of patience began again. A worker with tasks of 7 s had then not moved after 70 s, which
the story for long tasks showed. Now it counts until it has left, and its leader asks so many fewer.

Only small clusters were tried: 12 workers in the simulator, and 4 processes.
