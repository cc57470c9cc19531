# A resume undid a new program, or a cancel

**Found by** a model that tested the operator's tools.

**How it showed.** A job got `retry --program` just after its resume had begun, and was `done` with an older program's answer. And a resume that was paused for 4 s started its job again after a `cancel`.

**Cause.** The program in the copy came later, and won. And a fenced resume began as a new call, which replaces any load that has ended.

**Fix.** The home refuses `retry` and every program but the load's own, until the job is whole. To hold them would make a `retry` wait for a resume that may be dead.
A fenced call gives up its load before it starts over. That now fails the job, so the verdict `cancelled` shows that somebody else was first, and the call errs.

**Cost.** A field and a refusal in the protocol. Until a fenced call has its tables again, the name is the suspended job's, or free.

**Still open.** Whoever [waits for the first job](../../known/operator/fenced_resume_ends_its_first_job.py) is told that it failed, where before it passed for cancelled. To go on with the same load would give the job two of each table.

**Tests.** `only_its_own_load_can_give_a_job_a_program_until_it_is_whole` and `a_resume_that_is_fenced_starts_over_unless_its_job_was_cancelled`.
