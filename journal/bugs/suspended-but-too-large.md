# A job was suspended that its cluster could not resume

**Found by** a model that tested suspending and resuming.

**How it showed.** With 120 large scopes on four banks, `suspend` succeeded and `resume` failed for lack of memory.

**Cause.** A resume opens all scopes at one bank, and `suspend` did not add them up.

**Fix.** Each part of a cut says what its scopes take. If they would not fit at the job's home, the copy is written, for a larger cluster, but the job goes on. Spreading the scopes would need a load at every bank, and was not tried.

**Test.** `a_job_does_not_end_for_a_copy_whose_scopes_its_cluster_could_not_resume`.

**Cost.** One field. To move such a job, back it up and cancel it.
