# A task that had erred four times waited for good

**Found** by a model whose test of shipped programs hung with one slot in each worker.

**Cause.** Such a task is aimed at a worker on which it has not failed, and nothing could move it from there, since only a try in that place counts. If the run in that worker's only slot waited for it, neither ended.

**Fix.** After 10 s it may go to an idle slot. So a task whose error has passed goes on, at the cost of one try in 10 s for a task that is bad.
That try still need not count, or a sick worker, which is always idle, could fail a job while the sound ones run long tasks. So a bad task is given up only once its worker has a slot.

**Test.** `a_task_that_keeps_erring_does_not_wait_for_good_for_a_busy_worker`.
