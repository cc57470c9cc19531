# A suspend that was killed filled its place

**Found by** a model that tested suspending and resuming.

**How it showed.** After one Ctrl-C, each repeat failed for lack of space, in a place that had room for a copy and held none.

**Cause.** The objects of a dead try went only once a later copy was whole.

**Fix.** A try that fails at the place [clears those away](../places.md#what-dead-tries-leave), and starts over.

**Test.** `what_a_dead_try_has_left_does_not_keep_the_next_from_fitting` and `clearing_up_keeps_the_copy_and_no_try_that_it_has_met_can_become_one`.

**Cost.** A few more requests for each copy, and a folder `seals`.
