# Under Slurm, a job stayed on its one sick node

**Found by** a model that tested the operator's tools.

**How it showed.** A job's first task excused itself on the only allocation, for as long as that lasted. No second was asked for.

**Cause.** Demand counted only tasks and slots.

**Fix.** While the runs of a task that `status` names keep coming to nothing, one more allocation is wanted than had joined, up to three.

**What is left.** Slurm may give the same node again. And a young job whose task errs there without an excuse fails, as on any cluster of one machine, unless the next allocation starts within seconds.

**Cost.** A task that is hindered everywhere keeps three allocations, where it kept one.

**Test.** `a_task_that_its_machine_hinders_gets_another_but_not_without_end`.
