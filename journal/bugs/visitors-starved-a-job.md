# Jobs that came and went starved one that stayed

**Found** by a model that tested pools, sticky keys and owners on real processes. Two lines of sticky tasks left a third owner 0 or 1 runs in 40 s. Three callers did the same to a pool's only worker, and one owner's short jobs to its long one.

**Cause.** A worker forgets a job that has no task on it, and let it return with the least time that any rival had. Two such jobs were each other's least, so that never rose. Runs that failed or were abandoned were not charged at all.

**Fix.** A newcomer begins with what each rival would have had if all ran at once, and that rises with every run. A run is charged what the meter has measured, however it ends. A newcomer may now wait up to 5 s for a rival that is owed time. [The reasons](../served-time.md).

**Test.** `a_job_that_stays_has_its_share_beside_two_that_come_and_go`, `an_owners_short_jobs_leave_its_long_one_a_share` and `no_drawn_rival_starves`.
