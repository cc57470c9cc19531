# A prover that died behind a filter hung its job

**Found by** a tester of the clients.

**How it showed.** In `tee log | prover`, the prover crashed or was killed during a task. The job never ended, and nothing said why.

**Cause.** The worker noticed only the end of its own child, or of the socket. The shell waited for `tee`, that for the worker, and the worker for the prover.

**Fix.** At the prover's first line the worker notes which process is the pipeline's last stage. If that has ended and the first still listens, it closes their input. They end, and the shell's exit code is the prover's.
An earlier fix looked for any pipe without a reader. A task's own pipelines have those too, so it also had to see every process at rest, which a filter with an event loop never is.

**What is left.** A shell turns a SIGKILL into an exit code, so that is charged.

**Test.** `provers::a_prover_that_dies_behind_a_filter_is_noticed`.

**Cost.** A look at `/proc` every 0.1 s while a pipeline is silent.

## One that ended between tasks had the next one charged

**Found by** a tester of the fix: behind `cat`, a prover that exits after each task failed 2 jobs of 6.

**Cause.** The filter took the next task, so that seemed to have been read.

**Fix.** If a prover that has had another task ends without a word about this one, the task [goes to a new prover](../numbered-lines.md) uncharged.

**Test.** `provers::no_task_is_charged_for_a_prover_that_ends_between_tasks_behind_a_filter`.
