# A resume that failed deleted the suspended job

**Found by** a model that tested suspending and resuming.

**How it showed.** After a `resume` that went over a limit, the job and its results so far were gone from the cluster that had suspended it.

**Cause.** The suspended job was deleted as the load began, to free its name.

**Fix.** The new job only borrows the name. The old one is deleted with the last page, or else gets its name back.

**Test.** `a_suspended_job_stays_until_the_one_that_replaces_it_is_whole`.

**Cost.** The home has the results of both for as long as the load takes.
