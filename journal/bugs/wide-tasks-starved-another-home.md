# Wide tasks starved a job whose home had no workers

**Found by** a model that tested the banks. A job of one task had not started after 600 wide ones.

**Cause.** Only a worker without a free slot asks for other jobs' tasks, and a wide task counted as one slot.

**Fix.** A worker that has a large task asks too. To count its slots would not do: with three of four taken, the fourth stays free for good.

**Test.** `a_job_whose_home_has_no_workers_is_not_starved_by_wide_tasks`.
