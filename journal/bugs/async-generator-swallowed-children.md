# A dropped async generator swallowed its reader's children

**What happened.** A task left an async generator that had a scope open, and then spawned. That child never ran, and the job was `done`.

**What found it.** A model that tested the clients.

**The cause.** asyncio ends such a block later, by `CancelledError`, which passed for the block's own error.

**The fix.** A run fails if an error ends a block in another coroutine than the one that opened it.

**Regression tests.** `test_an_async_generator_that_is_dropped_in_a_scope_fails_its_run`.
