# `status` did not name the pool that tasks waited for

**Found** by a model that tested pools, sticky keys and owners on real processes. It blamed the task's shape, if the task waited at another bank than its spawner's.

**Cause.** A task has only a hash of its type and pool, and only the spawner's bank was told the name.

**Fix.** That bank tells the others once, and the first tells each new bank. A bank also keeps the names that another's workers have had. Each keeps the latest 256.

**Test.** `every_bank_can_name_a_pool_that_was_asked_for_or_has_lost_its_workers`.
