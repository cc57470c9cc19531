# A cancel read a whole frontier from the disk

**Found by** a review of f82361c.

**How it showed.** A worker of another version joined, and a job with 40 million tasks on disk was cancelled. Its verdict took 10 s.

**Cause.** The new worker had displaced the common queue, whose tasks then move to other queues one by one. A cancel took a job's files only from the queues that were not displaced.

**Fix.** It takes them from all.

**Test.** `a_job_is_dropped_unread_though_its_tasks_on_disk_are_moving_to_another_queue`, in `limit_stories.rs`.

**Cost.** None.
