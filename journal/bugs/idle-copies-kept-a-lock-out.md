# Idle copies in memory kept a large table from being mapped

**Found by** a model that read the cache's code. The test then showed it.

**Cause.** A table that is too large for the memory budget is cached on disk, and locked in memory while it is mapped. If too little was left for that, its reader waited, and nothing asked idle copies in memory to go.

**Fix.** They make way for twice its size, which is what a lock needs.

**Cost.** They may have to be fetched again.

**Test.** `an_idle_copy_in_memory_makes_way_for_a_lock`.
