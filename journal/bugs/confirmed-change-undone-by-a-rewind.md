# A rewind undid what a user had been told was saved

**Found by** a model that tested backups, `suspend` and `resume` on real processes. Another, which checked a record of clients' calls, saw the cost fall.

**How it showed.** The first bank was down, `retry --program` succeeded, and the job's home was then written off. The job was `done` with the old program's answer.
By the code, the same undid an `update`, and any rewind parked a task again that had been retried. And `slot_seconds` fell at a rewind.

**Causes.** A change was confirmed once the news for the stand-in was queued. A backup knew nothing of later retries. The cost was copied as the understudy was made, while the job ran on.

**The fix,** and its cost, are in [what outlasts a rewind](../what-outlasts-a-rewind.md).

**Tests.** The stories `a_change_is_confirmed_only_once…`, `a_task_that_is_parked_in_the_backup…` and `the_cost_has_all_that_the_old_account_ran…`, and in the simulator `every_update_that_a_home_has_confirmed…`.
