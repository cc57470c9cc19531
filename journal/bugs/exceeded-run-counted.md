# What a run did after `exceed_limit` counted beside its replacement

**Found by** a model that tested the Rust client.

**Showed as** both "no proof" and "proof" from one task. A run that ended in an error failed its job, and the replacement never ran.

**Cause.** There were two ways to be over a limit. The stopwatch parted the task from its run. `exceed_limit` only cleared the effects so far, and set a flag that three places looked at.

**Fix.** `exceed_limit` parts the task from its run too. The flag is gone, and so is the panic inside a scope.
To look at the flag as the run ends would have left flushes and offers, which act before that.

**Cost.** It waits while the next commit is full. The status now counts such a task as replaced.

**Test.** `nothing_counts_that_a_run_does_after_it_has_exceeded_its_limit` in `crates/cli/tests/end_to_end/void_effects.rs`.
