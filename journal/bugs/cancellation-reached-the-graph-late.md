# A premise that failed after a cancellation erased its results

**Found by** a tester of the core.

**How it showed.** A task emitted a result and cancelled its scope, while another member's worker was killed or paused. A premise of that scope failed 0.3 s later, and the
continuation got no results. Goals that finished meanwhile failed the job for "4 MiB".

**Cause.** A graph heard of a task's cancellation only when all the credit of that part was back.

**Fix.** The part's home tells the graph at once, and sends the results that it has so far. That step keeps the part open, so it cannot be overtaken.

With several banks, a premise may still fail while the cancellation is on its way. So the bank that commits the task decides: if it has not heard that the scope is cancelled, the task
overrules the premise. If it has, the task does not cancel. As between two tasks, the one that comes second to the graph counts only if its results fit.

**Tests.** `the_first_of_a_cancellation_and_a_failed_premise_decides_while_the_scope_stays_open` and `goals_that_finish_after_a_cancellation_do_not_fail_the_job`. In the simulator,
`a_premise_that_fails_after_a_cancellation_takes_no_result_away`, where the checker demands the result if a client could see its task's counter before the premise ended.

**Cost.** One more step for each part that a task cancels, and a round trip before it closes if its home is not the first bank. The protocol between banks and the snapshots have changed.
