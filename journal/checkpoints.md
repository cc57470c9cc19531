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

## Tests

In a fifth of the simulator's seeds any run may take a checkpoint between any two steps: 6,030 in 600 seeds, from which 436 runs began. Each splits the task's checksum at random, so the sum is right only if the rest that counts belongs to the effects that count.
