# A task waited for ever on a hung machine

**Found by** a model that read the manual for ways to fail, and then tried it.

**How it showed.** A job had no verdict, and `explain` named its tasks on one live worker.

**Cause.** Only a fence or a time limit took a task from a worker on which no run ends.

**Fix.** A worker [hands back a run that the kernel holds](../hung-machines.md). That costs a few reads of `/proc` every 2 s for each thread of a long run.

**Test.** `a_task_whose_solver_hangs_on_a_live_worker_runs_again` and `a_run_hangs_only_if_a_thread_is_held_and_no_other_works`.
