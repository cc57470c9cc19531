# `status` called an emptied replica healthy

**Found by** a review of f82361c.

The leader misses a silent machine only after a second. One that came back empty within that time was still a healthy voter, so a rolling replacement
could go on to a second disk.

- **Fix:** a query for the status waits until every replica has answered a hello that was sent after it, or has failed to for a second.
- **Its like:** a roll call gives an empty disk its seat at once, and a process that restarts keeps its own however far behind it is. Both were healthy
  before they had the log. Now a healthy voter must have saved what was committed a few seconds ago, and when the leader took office.
- **Test:** `a_check_finds_no_replica_healthy_that_was_emptied_just_before` and the two stories after it in `crates/consensus/tests/stories.rs`, and
  `the_status_waits_for_a_check_...` in `crates/bank/tests/waiting_callers.rs`.
- **Cost:** one more round trip for `status`, and up to a second just after a machine has fallen silent.
