# Large puts that return at once

This is the task's and the store's side of escrows. The code is in `allback/src/worker/escrow.rs`, `allback/src/node/identity/early.rs`, `store/src/early.rs` and `catalog/src/placer/unsaved.rs`.

## The problem, and how we knew

The main job used 61% of 800 machines. Its slowest chain spent 59% of its time waiting for saves, which take 4 s there.
On one machine with narrow links, a prototype of escrows took 62% of the slots to 89%. Sending readers to the putter added 1.2 to 2.4 points on each of four runs.

That prototype left most of the task's side undone. Only `emit` waited, a save asked home twice a second whether its table was freed, readers asked every 250 to 750 ms, a failed save was tried for ever, and `cx.kept` could leak a reference.

## One rule

**A task carries a table that may be unsaved only inside an escrow that waits for it.** Then no task, result or table outside escrows ever names one, and nothing there has to change.

The rule needs a worker to know which tables may be unsaved, and a task's tables come as bare ids.

| | |
|---|---|
| Mark such tables in each task, and have banks clear the marks. | Exact. But every task, loan and stored state changes, and a reference in `cx.kept` hears of no clearing. |
| Doubt every table until its home has answered. | Simple, but each `emit` of a table would ask a bank, in jobs that never see an escrow too. |
| Note in each handle the escrow that it came in. | Tasks of nested escrows carry one table side by side, and would overwrite each other's notes. They would then wait in just the job that this is for. |
| **Doubt a handle once it has come with a task that is in an escrow.** | Chosen. A task in no escrow pays one branch, and one load for each table that it passes on. A doubt that is wrong costs one question to home for each worker. |

A run may pass a doubtful table to a child if it has put it, or if its task came with it. Anything else came through `cx.kept` or a `static`, and waits for the save.
A reference says how large its table is, so small and nested ones are cleared as they are decoded.

## Waiting in the call, and not at the run's end

A unique task takes effect only when its parent returns, so the wait could come then, and would need no code in any call. But from outside the task has ended by then. A save of 500 MB at 2 MB/s would be four minutes with no task running and no verdict, against P5.
So each call waits itself. A run that has made such a call opens no escrow, and its later puts wait as they used to. The end of a run still waits if it cannot open its escrow, which is left for results just over the deposit's size.

Our first plan kept a run's list of puts with the rest of what a paused run takes along. That is copied when `after_delay` is called, and the task's code may go on to put and spawn before it returns. Its child would have carried an unsaved table in no escrow. The runner now moves the list after the code has returned.

## Readers wait, or go to the putter

| a reader on another worker | |
|---|---|
| fetches from the putter, as with small tables | Three readers may be served, and the save shares that link. Behind a save of two remote copies, a thousand other readers would wait up to 2.5 times as long as before (reasoned). |
| always goes to the putter, as in the prototype | A task that puts a library and spawns a thousand readers would have them all on one worker when the save ends. |
| **goes there if its type seldom maps, and else waits** | Chosen. One that waits starts no later than it did before escrows. |

Home keeps the waiting readers and answers them in the step that records the copies. They still repeat their question, since messages may be lost.

## A save that fails

The putter's save holds no share, so it must hear of the free. It tells home twice a second that it is at work. That makes it a holder, which is told of the free at once. It also tells readers who the putter is, and whether the save is stuck, so that those which wait in their slots can be unseated.

A save that cannot succeed must void its escrow, which may not be open yet: its run may still be going, or be on loan.

| | |
|---|---|
| The putter leaves and joins anew. | Needs nothing new, but drops all of its runs for one full disk. |
| The putter asks its bank to void the escrow. | It would have to ask for as long as the table lives. |
| **The table's record says that it was given up.** | Chosen. The order of the two entries no longer matters. |

A task that was hindered before never puts early, and nor does a worker for a minute after it has found the disks full. So the old turns at full disks still decide who goes on.

A reference that was kept from a void run must not have a later run wait for ever. No log knows its putter once the escrow is gone, so home guesses after 5 s of silence. A wrong guess only makes one worker join anew.

## What still waits

- **A large file.** Its owner may change it once `put` has returned. A copy in memory would break the promise that a file takes a few megabytes, and one on disk writes the table once more. A writer's file is ours, so that goes early.
- **Tables under 64 KiB that no hold can take.** A flood of those is what the wait is there to slow. The size is a guess, and was not measured.
