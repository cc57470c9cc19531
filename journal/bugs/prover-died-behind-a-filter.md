# A prover that died behind a filter hung its job

**Found by** a tester of the clients.

**How it showed.** In `tee log | prover`, the prover crashed or was killed during a task. The job never ended, and nothing said why.

**Cause.** The worker noticed only the end of its own child, or of the socket. The shell waited for `tee`, that for the worker, and the worker for the prover.

**Fix.** Twice in each second of silence the worker looks for a process whose standard output is a pipe that none of the family reads. If there is one, and all are [at rest](prover-late-line.md), it closes their input. They end, and the shell's exit code is the prover's.

**What is left.** A filter with an event loop or a timer is never at rest. And a shell turns a SIGKILL into an exit code, so that is charged.

**Test.** `provers::a_prover_that_dies_behind_a_filter_is_noticed`.

**Cost.** A look at a silent prover's open files twice a second.

## One that ended between tasks had the next one charged

**Found by** a tester of the fix: behind `cat`, a prover that exits after each task failed 2 jobs of 6.

**Cause.** The filter was at rest, and took the next task, so that seemed to have been read.

**Fix.** The worker also looks for a lost stage before it gives a task. If it finds one, and the prover ends without a word, the task goes to a new prover uncharged.

**Test.** `provers::no_task_is_charged_for_a_prover_that_ends_between_tasks_behind_a_filter`.

**Cost.** One more look at the family before each task of a prover that does not say `begin`.
