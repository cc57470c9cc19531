# A worker that was full of one job got no other

**Found by** a model that tested our fix for a bank's room. With default settings, a job of one task never started beside a search that kept 600 tasks of 50 KB. Nor did clean-ups.

**Cause.** A worker may keep so many bytes of its own children, but its bank gave it nothing above half of that. This also held for the tasks that are passed for fairness.

**Fix.** Passed tasks and clean-ups are exempt. The cost is that such a worker sheds some of its largest job.

**Test.** `a_second_job_starts_beside_one_whose_large_tasks_fill_the_worker`.
