# One task's children, or the results of failed jobs, filled a bank's disks

**Found by** a model that tested the banks.

**How it showed.** With default settings and 700 MiB free, a task that spawned 900 MB ended every replica. So did seven jobs that each emitted 100 MB, though each was failed for room.

**Cause.** Two lists said what could fail a job for room. Neither had children or results that were sent ahead, or shared goals. A job that had failed still took the rest of its results, and no new job was ever refused.

**Fix.** [One account, and one order of responses](../room.md). A job that fails for room takes no more results. A snapshot is left out if its new files do not fit.

**Tests.** `the_children_of_one_run_fail_their_job` and `jobs_that_fail_for_room_keep_few_results…` in `small_disks.rs`.

**Cost.** `submit` and `resume` can be refused for room. The protocol and the snapshots have changed.
