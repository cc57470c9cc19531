# A task's own processes hung its job

**Found by** a review of f82361c.

**What happened.** A forked child ignored `terminate()`. It kept a killed worker's lock and port, so that could not restart. A pool that spawns hung at import. What a child
did with `cx` was lost in silence.

**The cause.** A fork inherits the worker's handlers, descriptors and context. A spawned child loads the script under two names, and `@task` took that for two tasks of one name.

**The fix.** A forked child gets the default handlers, with the signals blocked until then, and a thread that ends it once the worker has gone. Its `cx` raises.
A task may be defined again by another load of the same file.

**The test.** `test_a_forked_child_can_be_terminated_and_cannot_lose_a_count`, `test_a_forked_child_ends_with_its_worker`, `test_a_task_uses_a_pool_of_processes`.

**What it cost.** A thread in each forked child, which cannot outlive its worker.

**A child of `os.fork` that left the task,** by `sys.exit` or by returning, went on as the worker. It hung the job, or in a shipped task answered in its parent's place.
It now ends as a script would. The test is `test_a_forked_child_that_leaves_the_task_does_not_speak_for_it`.
