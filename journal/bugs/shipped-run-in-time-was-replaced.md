# A shipped Python task that had returned in time was replaced

**Found by** a tester of the clients.

**How it showed.** A task kept a large index under a table's reference, set a limit of 0.1 s, and returned at once. The task that it had named ran in its place, every time.

**Cause.** While a reference is alive, the process looks for dead cycles before it says `done`, and the worker's clock ran until then. The process was killed, so the next one did the same.

**Fix.** Before such a collection it says its latest `limit` again, with `inf`.

**Test.** `test_a_shipped_run_that_has_returned_is_not_replaced_for_a_collection`.

**Cost.** One more line for each collection after a task with a limit.
