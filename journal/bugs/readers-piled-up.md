# Readers piled up on their table's worker

**How it showed.** Of 2 million tasks that were keyed by one table of 4 MB, one worker held 943,369, and its fence stalled the leader for a second. And 500,000 such tasks of 1 KB failed their job
for the frontier's memory, with nothing on disk.

**Found by** a tester of the core.

**Cause.** A bank gave a reader to its key's worker however many that had, also while it was dead. And a worker kept eight times as many readers as other tasks. What a worker holds cannot go to disk.

**Fix.** Readers have the limit of all tasks, 16,384, at both ends. The rest wait in the bank's queue.

**Tests.** `readers_beyond_what_a_worker_may_keep_wait_at_the_bank`, in `limit_stories.rs`, and `a_worker_keeps_no_more_readers_than_other_tasks`.

**Cost.** The readers in that queue go to any worker, which then fetches their table. That now begins at 16,384 for one worker, where it began at 131,072.
