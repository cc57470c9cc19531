# Tasks counted in a program that had been replaced

**Found by** a model that tested suspending and resuming.

**How it showed.** After `resume --program` and a restart in which the job's home was 3 s late, about 150 of 1,500 tasks ran in the old program.

**Cause.** A new worker waited for any news of bounds before it chose a program. The news of its own bank could come before that of the job's home.

**Fix.** It waits for the whole feed of the job's home.

**Test.** `news_of_its_own_bank_does_not_tell_a_worker_that_a_job_of_another_has_no_bounds`.

**Cost.** A new worker starts no shipped task while that job's home is down.
