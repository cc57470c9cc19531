# `wait` with a worker's credential got no verdict

**Found by** a model that tested protected jobs under TLS.

**How it showed.** The job's own client was gone, and `wait` waited without end, while `status` advised just that command.

**Cause.** It found the results' tables, but a worker could send no order of a resume, and the confirmation is one of those.

**Fix.** A worker may confirm or refute a job's tables. That is no new trust: a confirmation rests on workers' word anyway, and a worker could already report a loss.

**Test.** The story `a_worker_may_say_what_it_has_found_of_a_jobs_tables_but_may_not_send_that_back`.
