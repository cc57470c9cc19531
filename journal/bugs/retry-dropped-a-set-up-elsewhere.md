# A mended job lost a set-up that was in another module

**Who found it.** A model that tested the clients.

**What happened.** `job.retry(prover.solve)` mended a `Program`, which then searched to the default depth.

**Why.** Only the task's own module was asked for a set-up.

**The fix.** A task that is to mend a job is refused if any module that its own imports has one.

**Test.** `test_a_plain_task_cannot_mend_a_job_whose_set_up_is_in_another_module` in `python/tests/test_programs.py`.
