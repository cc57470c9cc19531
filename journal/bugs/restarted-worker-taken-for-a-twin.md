# A restarted worker was turned away as its own twin

**Found by** the simulator, seed 16397.

**Showed as** "its data folder is a copy of that of worker w1.3, which is running", where that was its own dead process.

**Cause.** The old identity's link was still open, and it had not counted as silent after 1.8 s. Why it had not was not traced.

**Fix.** If the newcomer has the holder's own address, the bank waits 5.4 s before it takes the holder for alive. To admit it at once would let two cloned machines swap for ever.

**Cost.** A true twin at the same address is told 3.6 s later.

**Test.** `every_promise_holds_through_random_faults` in `sim/tests/seeds.rs`, with 16 cores or more.
