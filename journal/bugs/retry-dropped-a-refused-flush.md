# The retry of a refused flush dropped its children

**Found by** a model that checked a record of clients' requests. `spawn a batch; flush(len(batch)); checkpoint(rest)` was `done` with 10 of 50 children.

**Cause.** [A run refuses a name that it has used.](flush-name-used-twice.md) But its retry began at the checkpoint, knew no names, and passed for a rerun of the first flush.

**Fix.** A run that fails after that refusal is given up at once, if a checkpoint lay between the two uses.
The first version did not ask that, and a model that tested it saw a SIGKILL fail a job whose task had caught the error. It also found that `on_failure` and `retry` still run such a task once more, which is a [known issue](../../known/banks/refused_flush_runs_once_more.sh).

The finder proposed to refuse every name from before a checkpoint. That would fail a sound task which flushes its helpers under 0 at the start of every run.
To compare the children would too, once they hold a new table or a seed. So a task that gives one name to other children in another run still loses them, as the contract says.

**Cost.** None for a sound task.

**Test.** The job `dealer` in `a_task_keeps_its_goal_its_tries_and_a_limit_that_cannot_double_anything`.
