# The only slot stayed vacant beside a worker that drained

**Found** by a model that tested pools, sticky keys and owners on real processes. The large job had 0 to 3 runs where it should have had 127.

**Cause.** The reserve counted the draining worker as a second seat.

**Fix.** A worker that drains is no seat.

**Test.** `the_only_slot_is_not_kept_beside_a_worker_that_drains`.
