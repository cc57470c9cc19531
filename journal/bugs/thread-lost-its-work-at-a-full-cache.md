# `TablesFull` in a task's thread left its work undone

**What happened.** Six tasks mapped tables in threads, and competed for the cache. The job was `done` with one of six.

**What found it.** A model that tested the Python client.

**The cause.** A task need not catch that error, but it ended only the thread, and the run counted.

**The fix.** A run fails if `TablesFull` or `Unreachable` ends a thread, or a piece of a pool's work. It is not blamed if the cache was the cause.

**The cost.** That holds even if the task catches the error from a future. To fall back on `read`, catch it in the thread.

**Regression tests.** `test_a_run_does_not_count_if_a_full_cache_has_stopped_its_thread`.
