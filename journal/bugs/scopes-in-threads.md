# Scopes that overlapped in a task's threads lost tasks

**What happened.** Two threads of one task each had a `with cx.scope` block. The job was `done`, and 1 of its 102 leaves had run.

**The cause.** Each block put back the list of members that it had found. The later to end put back that of a scope that had been spawned already, and all further spawns
went into that.

**The fix.** Open blocks are a stack, and a context variable says which one the caller is in. A spawn from anywhere but the innermost block, or a thread or coroutine that
it has started, raises. The run then fails even if nobody saw the exception, and also if a block is still open at its end.

**The test.** `test_a_spawn_whose_scope_is_unclear_fails_the_job`, `test_what_a_block_starts_spawns_into_its_scope`.

**What it cost.** A pool's thread that is older than a block can no longer spawn into it, since that cannot be told from unrelated work. A spawn takes a lock.
