# A job was `done` with easy goals given up

**Found by** a model that held the code against other systems' bug reports. A kept solver grew by 10 MB with each goal, under `--prover-memory 200MiB`, and 4 goals of 80 were replaced by the task that their `limit` named.

**Cause.** The cap is on a process, and the blame went to whichever task ran when it was reached. `ulimit -t` had the same flaw. `--task-memory` did not, since it tries a new process first.

**Fix.** A task that meets a cap in a used prover is excused. A task that has been excused gets a new prover, if provers have a cap. Only there is it replaced or charged.

| what lost | why |
|---|---|
| Repeat the task at once in a new prover | The run has already spawned and counted, and cannot take that back. |
| Only excuse it | On a busy worker a task that really is too large finds a used prover every time, and never ends. |
| Charge only the growth since the task began | Memory that an earlier task has freed, and the allocator has kept, hides growth. And the cap would no longer bound the process. |

**Cost.** A task that really is too large runs up to the cap twice. Under a cap, a task that was excused for another reason costs a new prover too.

**Not covered.** Under `ulimit -v` an allocation fails inside the program, and allback sees only the program's own error.

**Tests.** `no_task_is_replaced_for_the_memory_that_earlier_ones_have_left_in_its_prover`, and the one for processor time beside it.
