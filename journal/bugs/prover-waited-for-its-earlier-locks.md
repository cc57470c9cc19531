# A prover waited for the locks of its earlier tables

**Found by** a model that reran a script after [the first fix](../one-way-in.md#what-the-change-broke), and compared with bb87b84a.

**How it showed.** Twenty tasks each put and mapped 2 MB, cached on disk under `ulimit -l` of 8 MiB. Nine were done in 30 s, where all had taken 1 s.

**Cause.** Each table that a prover has ever been given is locked for each of its runs. It was replaced in time only if the next task's arguments would not fit beside those, and not for what a task puts or finds.

**Fix.** The next task is taken to need as much as was new in the last. Tables that a replaced prover had are not new, so one that always finds the same library is replaced at most once.

**What is left.** A task that needs much more than the one before it still waits once.

**Test.** `a_prover_makes_way_for_the_tables_that_its_tasks_put`.
