# Scopes that overlapped in a task's threads lost tasks

**Found by** a review of f82361c.

**What happened.** Two threads of one task each had a `with cx.scope` block. The job was `done`, and 1 of its 102 leaves had run.

**The cause.** Each block put back the list of members that it had found. The later to end put back that of a scope that had been spawned already, and all further spawns
went into that.

**The fix.** Open blocks are a stack, and a context variable says which one the caller is in. A spawn from anywhere but the innermost block, or a thread or coroutine that
it has started, raises. The run then fails even if nobody saw the exception, and also if a block is still open at its end.

**The test.** `test_a_spawn_whose_scope_is_unclear_fails_the_job`, `test_what_a_block_starts_spawns_into_its_scope`.

**What it cost.** A spawn takes a lock.

**The first fix judged a thread by its age.** So a pool that served a second block was refused, which had worked, and a new thread that an unrelated one had started
spawned into the block in silence. Now the block goes along when a thread is started, or a pool of the standard library is given work (`_threads.py`). A hand-made pool
that is older than a block is still refused, and so is a thread that spawns after its block has ended. The tests are
`test_a_pool_spawns_into_the_block_that_gave_it_the_work` and `test_a_new_thread_is_not_the_blocks_if_another_has_started_it`.
