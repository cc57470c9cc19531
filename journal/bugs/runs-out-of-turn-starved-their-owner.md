# An owner's wide or small jobs starved its other jobs

**Found** by `sim --rivals`, once the plainer ways to starve were gone. In seeds 246 and 268 a backlog started nothing for 20 s.

**Cause.** Wide tasks and those in kept slots start without a turn, but counted in full against their owner. If they alone had its share, its other jobs never had a turn.

**Fix.** Such runs never count against the owner's first slot on a worker, or for more than half of its share of the time. So that owner can have more than its share, by up to half.

**Test.** `an_owners_wide_tasks_do_not_starve_its_small_ones`.
