# A Python task passed on a kept table, and ended before its save

**Found by** a model that tested the core, with no fault. [An earlier fix](python-task-ended-before-its-save.md) had left this case.

**How it showed.** A task spawned a child with an unsaved table from `cx.kept`, and returned. Then 17 s passed with no task running.

**Cause.** A plain `spawn` was sent to the worker without waiting for an answer, so the wait for the save came after the task's end. A table that the run had put before a flush did the same.

**Fix.** A spawn is answered if it has a table that the run neither came with nor has passed to a child before. The process need not know which tables are unsaved.

**Cost.** One round trip to the worker for each such table in a run, however many children get it.

**Test.** `test_so_does_one_that_passes_on_a_table_which_an_earlier_run_has_kept`.
