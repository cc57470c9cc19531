# Sticky backlogs starved each other

**Found** by a model that tested pools, sticky keys and owners on real processes. Of six owners at one worker, three or four had no run in 30 s. Of two, that with the shorter tasks had 20% of the time.

**Cause.** Besides [the level that never rose](visitors-starved-a-job.md), the bank looked for starved jobs only among the first four owners, and the look did not move on. It gave such a job one task for each slot, so the job had none waiting when that ended, and lost its turn.

**Fix.** Each look ends the turns of the jobs that it has seen. A job gets enough to fill the slots and still have some waiting. A worker may so hold short queues of up to 64 jobs.

**Test.** `many_owners_share_a_worker_for_which_all_have_sticky_backlogs` and `wide_and_sticky_tasks_share_by_time_and_not_by_count`.
