# A Python batch finished tasks whose work it had left undone

This page describes [9d16dd4c](README.md), which was never released.

**Found by** reading the code, and then shown on real processes. No release had batches.

**How it showed.** Two jobs shared a batch, and one was suspended. The other was `done` without its work.

**Causes.** There were two.

- A function that returned None finished all its tasks, unless it had seen `is_cancelled`. But it may also return for one task's `is_draining`, or for one task's `Cancelled`.
- A process had one flag for `is_draining`. So the other job's task was told to leave too, took a checkpoint and counted on that to end its run. The worker knew that this run need not leave, and took its return for its end.

**Fix.** We could have noted each further sign that a function may have stopped for, but that list has no end. Now a function returns a list with an entry for each task, as in Rust.
None is an error, unless all its tasks are cancelled, where nothing counts and the model's process should be spared. And the worker tells the process which task is to leave.

**Test.** `test_a_job_that_is_suspended_leaves_no_work_undone_in_a_batch_that_it_shares`.
