# Flushes, and the results that many jobs sent ahead, could fill a bank's memory

**Found by** our own earlier notes, which a review of f82361c took up.

**How it showed.** By reading, and then in stories. While another bank was away, one run that kept flushing put all its children in its bank's outbox. And each job might have 1 GiB of results
waiting at the first bank for their runs' ends, with no limit on the sum.

**Cause.** A throttled job starts no tasks, but nothing held up a flush of one that ran.

**Fix.** Once a throttled job has given its bank another MiB of children from a worker, its flushes there wait. Like a wait to send results ahead, a flush that takes over 250 ms now leaves its slot to other
jobs. When the results that were sent ahead take twice the limit on all jobs' results, a job with over 64 KiB of them keeps no more, and fails for that limit if the run counts.

**Tests.** `a_run_that_keeps_flushing_does_not_fill_its_bank_while_another_is_away` in `sim/tests/channels.rs`, and `the_results_that_many_jobs_send_ahead_have_one_limit` in `limit_stories.rs`.

**Cost.** A run that has left its slot may have to wait for another.
