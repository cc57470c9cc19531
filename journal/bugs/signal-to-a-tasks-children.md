# Three allocations that Slurm ended failed a job whose task had child processes

**What happened.** Slurm sends SIGTERM to every process of an allocation. The worker survived that and drained, the task's process pool died, and the
task's error was charged to it. After three such ends the job had `failed`: a fault had cost the verdict.

**What found it.** A tester of the clients, with `scancel` on a real Slurm.

**The fix.** A run that errs once its worker has had SIGTERM or SIGINT is excused, in any language. A true error comes again on another worker.

**What is left.** A run that errs in the moment between its child's signal and its worker's is charged one of its three tries. A task that takes a killed child's silence
for an answer is wrong, as it is when the child is killed for its memory.

**Regression test.** `programs::a_run_whose_child_is_stopped_with_its_worker_is_not_charged`.

**Cost.** An error on a draining worker is in that worker's log, and not in the job's.
