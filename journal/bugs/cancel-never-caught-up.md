# A cancellation never caught up with a branch that went on opening scopes

**How it showed.** An OR was decided after a second, and its continuation ran. Its losing branch opened a scope for each step, with keyed children, at several banks. That ran on, 9,500 levels deep after 29 s, and the job got no verdict.

**Found by** a tester of the core.

**Cause.** A cancellation goes down one level for each message, in the lane of credit, which is paced at 4 ms. The branch grew by the lane of work, at 300 to 700 levels a second.

**Fix.** An entry that cancels a nested scope seals that lane at once. A level then takes the cancellation one entry and one message. It takes the branch the same message, an entry to deliver its task, a run, and an entry for the commit.

**Test.** `a_cancellation_catches_up_with_a_branch_that_opens_scopes_at_one_bank_after_another`, in the simulator.

**Cost.** More batches between banks while nested scopes are cancelled: at most one to each bank for each entry.
