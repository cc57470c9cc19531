# Callers could not find a leader that had been a spare

**What happened.** Only a leader knew the bank's replicas, and a follower did not say whom it followed. Once a spare had
taken a seat and been elected, a client, worker or bank that knew only the first addresses waited at the followers for
ever, though the bank was healthy.

**What found it.** The simulator's P5 checks, on 15 of its first 16,000 seeds.

**The fix.** A follower names its leader to every caller, on a hello and whenever the leader changes.

**Regression test.** `a_client_finds_a_leader_that_was_a_spare_when_the_client_was_set_up` in `sim/tests/stories.rs`.
