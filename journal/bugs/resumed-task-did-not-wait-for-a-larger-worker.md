# A resumed task did not wait for a larger worker

**Found by** a model that checked a record of clients' requests, by reading.

**How it could show.** If the small workers of a new cluster joined first, a task that had outgrown their like was given up after 2 s.

**Cause.** Such a task waits 10 minutes only if its bank has once seen a worker that is large enough. A new cluster has seen none.

**Fix.** The job's home keeps such a task, and takes it as proof that there was one.

**Cost.** If none comes, the verdict takes those 10 minutes.

**Test.** `a_task_that_had_outgrown_a_worker_waits_for_a_larger_ones_return`.
