# A task waited for a larger worker that had never existed

**Found by** a model that ran a first user's searches. A task of four slots waited, since a worker of one slot had more memory.

**Cause.** A bank remembered only the most memory that any worker had had.

**Fix.** It remembers the largest sizes for each type. A state of 6b514bc1 keeps its one number too, so an upgrade gives up no task sooner.

**Test.** `a_task_waits_for_a_larger_workers_return_only_if_that_had_its_type_and_its_slots`.
