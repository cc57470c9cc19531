# A pool's `callback` spawned outside its scope

**What happened.** A continuation got no results, or the task hung.

**What found it.** A model that tested the Python client.

**The cause.** Only a pool's work took its block along, and not its callbacks.

**The fix.** Those do so too, also for a pool of processes.

**Regression tests.** `test_a_pools_callback_belongs_to_the_block_that_gave_it`.
