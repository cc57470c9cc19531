# Three allocations that Slurm ended failed a job whose task had child processes

**What happened.** Slurm sends SIGTERM to every process of an allocation. The worker survived that and drained, the task's process pool died, and the
task's error was charged to it. After three such ends the job had `failed`: a fault had cost the verdict.

**What found it.** A tester of the clients, with `scancel` on a real Slurm.

**The fix.** A run that errs once its worker has had SIGTERM or SIGINT is excused, in any language. A true error comes again on another worker.

A tester of the fix sent one signal to a worker's whole process group. From a tenth to all of the runs erred before the worker had noticed it, and jobs still failed.
So a run that errs first waits 0.1 s for a signal, off its time limit's clock. A worker has one such wait a second, which all its runs share.

**What is left.** A run is charged one of its three tries if its worker's signal comes later than that, or within a second of another error there. A task that takes a killed child's silence
for an answer is wrong, as it is when the child is killed for its memory.
Until the worker's signal comes, such a run cannot be told from one with a true error, so no wait of any length closes this. Nor does it help to take a charge back when the signal comes: all three tries may be over by then, and a verdict never changes.
A longer wait at a task's last try would narrow it, and put off the verdict of every job that fails. That was not built.

**Regression tests.** `programs::a_run_whose_child_is_stopped_with_its_worker_is_not_charged` and `test_a_run_that_errs_just_before_its_worker_is_signalled_is_not_charged`.

**Cost.** An error on a draining worker is in that worker's log, and not in the job's. Errors are reported up to 0.1 s later, and take up to a tenth of a slot's time.
