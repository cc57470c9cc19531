# Shipped tasks overran their slots

**Found by** a model that checked a record of runs against the workers' slots.

**How it showed.** A worker of one slot ran two tasks at once. A small job also lost the slot that was kept for it, and waited for a long task.

**Cause.** A task left its slot while it fetched its program. It had no process yet, so after 1 s it went on without a slot, as a Rust task does that may hold a lock.

**Fix.** A shipped task never goes on without a slot. That alone would have had it wait for a whole long task, so it also keeps its slot for the first second of the fetch. The job's next task could not have used that anyway.

**Test.** `a_task_that_fetches_its_program_does_not_go_on_without_a_slot`.
