# A first task in JSON was rerun by another version after it had flushed

**Found by** a tester of the operator's tools.

**How it showed.** During an upgrade, the worker of a flushing first task was killed. The next version made batches of another size, and its first flushes were dropped, as their names were taken. The job was `done` with the sum 1,624,250 in place of 1,999,000.

**Cause.** A first task in JSON matches every version, and went on doing so after a run had had effects that outlast it.

**Fix.** At its first flush the bank gives it the kind that the flushing worker has for that name. It is still delivered as JSON. A task that a bank knows is never lent, so the bank alone decides where it runs.

**Test.** `a_first_task_in_json_stays_with_the_version_that_has_flushed`.

**Cost.** Such a task waits if no worker of that version is left, like any other. A task's history has a new field, in snapshots and between banks.
