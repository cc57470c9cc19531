# Workers of one slot kept none if their pools differed

**Found** by a model that tested pools, sticky keys and owners on real processes. Empty jobs took 5 s, against 9 ms.

**Cause.** Slots are kept by groups of workers with the same types, and a group of one slot keeps none.

**Fix.** Such workers form one group if they have the same types in the default pool. One stays out while tasks wait for its other pools.

**Test.** `workers_of_one_slot_keep_one_together_though_their_pools_differ`.
