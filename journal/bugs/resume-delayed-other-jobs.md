# A resume made other jobs wait for a larger worker

**Found by** a model that tested [the fix that caused it](resumed-task-did-not-wait-for-a-larger-worker.md).

**How it showed.** Even after the resumed job was deleted, another whose task fitted on no worker took 10 minutes to fail, and not 2 s.

**Cause.** What the resumed task needed was noted as a size that the cluster once had.

**Fix.** It is kept with the job, and tasks are given up job by job.

**Test.** `a_task_that_had_outgrown_a_worker_waits_for_a_larger_ones_return`.

**Cost.** A new field in a bank's state, which may be missing. A size that an earlier release has noted stays.
