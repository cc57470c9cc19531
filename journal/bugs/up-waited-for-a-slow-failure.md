# `up` never returned if its worker was slow to fail

**Found by** a review of f82361c.

**What happened.** A worker whose import failed after 2.5 s was restarted for ever, and `LocalCluster()` hung.

**Why.** Only an end within two seconds of the start counted as a failure to start.

**The fix.** Until the cluster is ready, five ends in a row count however long each took. In a Slurm allocation they count if each came within two minutes. `up` also waits until its banks trade with each other, which their status now says.

**Test.** `bad_input::a_worker_program_that_is_slow_to_fail`.

**Cost.** An allocation also ends if tasks crash one of its workers five times in a row, each within two minutes.
