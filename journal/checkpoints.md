# Checkpoints

**The problem.** SIGTERM at 180 s made a task of 600 s start over, and its job took 811 s. On machines that last two hours, a task of an hour is lost four times in ten.
A task could spawn its rest and return, but it then loses its solver's warm state, and could not see that its worker was leaving.

## Where the swap happens

| option | for | against |
|---|---|---|
| The bank replaces a task's payload in place. | The id and the history stay. | A second way for effects to count, with its own rules for staged parts, results sent ahead, marks and tables. |
| The run finishes at the call, and goes on as its child, as a burst does. | No wait until the commit. | The child is born into whatever loan or hold the run is in. Its slots, memory and limit must move, and something else must say when it is safe. |
| **It waits like a flush, and finishes inside the cut.** | Loans, holds, unsaved tables and cancellation treat it as the flush that they know. The bank sees a task finish and another logged. | Effects over 64 KiB take one more commit. |

The third was built. The old task moves to a new place on the worker and the heir takes its own, so all that is filed under the run stays.

## The bank needs one rule after all

The first plan had none. Three cases need the history, so a commit pairs each task with its heir, and the bank moves that one pointer:

- Run 1 flushes names 1 and 2 and dies. Run 2 takes a checkpoint between them. With an empty history, the children of 2 would count twice.
- A task that saves and then crashes would get new tries each time, and kill workers for ever. The price is that errors add up over a task's whole life, as they did before.
- A shared goal's own task is known by its depth, and is taken to be unstarted if it has no history. A recall would then drop the results that it had saved.

The depth stays, and a checkpoint is no finished task, because when a worker drains is chance. Counts and depth limits must not depend on that.

## Ways to lose or double work that the call itself closes

- `if is_draining { checkpoint(rest); return }` reads well, and would finish the task with its rest undone: an early `done`. So a checkpoint on a draining worker ends the run, with an error. Once a run has heard `is_draining`, that stays true for it.
  A task that only saves now and then also leaves at its next checkpoint, without asking.
- A `limit` names a task that does all of the old one's work. After a checkpoint with effects that would double them, so the limit ends there. A solver that saves only its state keeps its limit.
- A checkpoint between a `spawn` and its `flush` would count children that an earlier run has flushed. A delivery says whether any run has flushed, and the call refuses.
- A run that was told to stop, has read a damaged cache file, or in Python has used a value that did not travel, cannot finish. It cannot take a checkpoint either.

## What it costs

`bench/checkpoints.py` has one task take 500 checkpoints in a row, with one bank of three replicas and four workers on four cores, over TLS, in a test build. These are three runs on a machine whose other cores were busy, in ms for each:

| its state | Rust | Python | a prover |
|---|---|---|---|
| in its arguments | 0.5 to 0.7 | 0.6 to 1.6 | 0.5 to 1.6 |
| a new table of 1 kB | 2.1 to 2.6 | 2.1 to 3.8 | 1.8 to 3.4 |
| a new table of 1 MB | 6.5 to 8.4 | 7.1 to 9.2 | 6.9 to 9.5 |

A task of 600 steps of a second, each with a table and a checkpoint, had its worker stopped at 180 s and the next killed at 360 s. Its job took 611.5 s in Rust, 611.9 in Python and 613.1 as a prover, with exact sums. To start over each time would take 960 s.
A build at the lowest priority shared those cores. With several test suites on them instead, it took 653 to 658 s.

## Tests

In a fifth of the simulator's seeds any run may take a checkpoint between any two steps: 6,030 in 600 seeds, from which 436 runs began. Each splits the task's checksum at random, so the sum is right only if the rest that counts belongs to the effects that count.

One planted bug, which drops results that are yet to be staged, was missed at first. A job's large results go ahead while the run works, so that story had none left at its checkpoint. Another now emits them in a scope.
