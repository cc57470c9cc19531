# The files of seen keys outlasted their 30 s

**Found by** a review of f82361c.

**How it showed.** Beside a job that kept 200 MB of lemmas, a finished job's keys stayed on the disk of an idle bank for good.

**Cause.** Files go with the next snapshot, and one was hastened only when most of all blobs had gone.

**Fix.** One is also taken 10 s after any seen keys in blobs have been forgotten. The bank counts how often that happens. To watch the number of keys fall would miss a job that ends in the entry in which another
saves more, or in the first after a restart.

**Tests.** `the_files_of_seen_keys_go_in_time_though_another_job_has_more`, in `sim/tests/goals.rs`, and `the_end_of_seen_keys_is_noticed_though_another_job_saves_more_in_that_entry` in `goals/stories.rs`.

**Cost.** At most one more snapshot in 10 s, while such jobs keep ending.
