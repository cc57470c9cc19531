# A second checkpoint lost its pool

**Found** by a model that tested pools, sticky keys and owners on real processes. The first checkpoint named another pool and the second none, and the rest ran in `default`.

**Cause.** The pool was looked up among the worker's own types, which lack those of a pool that it is not in.

**Fix.** The run remembers the pool that its last checkpoint has named.

**Test.** `a_second_checkpoint_keeps_the_pool_that_the_first_has_named`.
