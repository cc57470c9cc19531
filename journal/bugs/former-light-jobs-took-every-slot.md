# Small jobs took every slot, by becoming heavy one after another

**Found** by `sim --rivals`, once the plainer ways to starve were gone. In seed 462 one caller had both slots of a worker for good.

**Cause.** A job whose share is less than a slot becomes heavy during its only run. Its slot then passed for the part that is left to heavy jobs, and the next slot was kept for the next small job.
In seed 576 light tasks had all slots and none was kept. Those that could leave were handed back after 5 ms each time, and lost to the sticky ones.

**Fix.** While some heavy job wants more, the slots of such last runs are left out of what the reserve divides. If only one is left, none is kept and its worker shares it by time. Workers hand nothing back while no slot is to be kept.

**Test.** `small_jobs_that_each_become_heavy_do_not_take_every_slot`, and those seeds.
