# `suspend` kept a job paused for a table without a live copy

**Found by** a model that tested the operator's tools.

**How it showed.** The table was only in an earlier result, so the job could have run on. It made no step in 150 s, and the command did not end.

**Cause.** An export waited for a table as a task does, without a bound, and the client kept its cut meanwhile.

**Fix.** Each question to a table's home has 30 s, and each fetch 5 minutes. Then `suspend` fails, and the job goes on.

**Cost.** A `suspend` no longer outlasts a longer outage of all of a table's workers.

**Test.** `a_table_without_a_live_copy_does_not_keep_its_job_paused`.
