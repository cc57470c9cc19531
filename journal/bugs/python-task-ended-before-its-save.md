# A Python task returned, and its worker then waited for the save

**Found by** a model that tested early puts, with no fault.

**How it showed.** After a task had ended with `cx.emit(cx.put(...))` or `cx.spawn_once`, 17 s passed with no task running and no verdict.

**Cause.** Small calls are sent to the worker without waiting for an answer. These two [must wait for a save](../puts-that-return.md#waiting-in-the-call-and-not-at-the-runs-end), and did so in the worker, after the task's code had gone on.

**Fix.** An `emit` that names a table is answered. So is a spawn that has a unique task or a wait in it, if its run is in an escrow or has put a table. To answer every `spawn_once` would slow searches that have no tables at all.

**Cost.** A round trip between the process and its worker, for those calls.

**What is left.** A plain `spawn` that is the first to send much ahead still waits in the worker. One with a table from `cx.kept` [no longer does](python-spawn-of-a-kept-table.md).

**Test.** `test_a_task_waits_for_a_save_inside_the_call_that_needs_it`.
