# A cancellation never caught up with a branch that went on opening scopes

**How it showed.** An OR was decided after a second, and its continuation ran. Its losing branch opened a scope for each step, with keyed children, at several banks. That ran on, 9,500 levels deep after 29 s, and the job got no verdict.

**Found by** a tester of the core.

**Cause.** A cancellation goes down one level for each message, in the lane of credit, which is paced at 4 ms. The branch grew by the lane of work, at 300 to 700 levels a second.

**Fix.** An entry that cancels a nested scope seals that lane at once. A level then takes the cancellation one entry and one message. It takes the branch the same message, an entry to deliver its task, a run, and an entry for the commit.

**Test.** `a_cancellation_catches_up_with_a_branch_that_opens_scopes_at_one_bank_after_another`, in the simulator.

**Cost.** More batches between banks while nested scopes are cancelled: at most one to each bank for each entry.

## A branch that waits for goals

**How it showed.** The same tester had each level wait for a goal, all at one bank that was not the first. That branch was 31,000 levels deep after 30 s.

**Cause.** A scope that waits is lifted, and then only the graph knew where it was nested. It cancelled each level as it heard of it, a round trip behind the branch.

**Fix.** A part remembers the scope that it was lifted out of. When the graph hears of a scope whose outer one it has stopped, it tells all banks, and they cancel down the line by themselves. They must not do so for any
cancellation: a part that closed before the graph had heard of that would have its continuation run on some of its results.

**Test.** `a_cancellation_catches_up_with_a_branch_whose_scopes_each_wait_for_a_goal`, in `two_bank_stories.rs`.

**Cost.** A new message between banks for each such scope, and some 40 bytes for each part. Snapshots have another encoding.

## A branch that waits now and then

**How it showed.** A tester of the fix had a branch go to and fro between two banks, and wait at every 70th level, while the first bank's syncs took 40 ms. It was 8,000 levels deep after 15 s, in three runs of three.

**Cause.** Each wait lifts the scopes around it, outwards. Where that met the cancellation coming inwards, the cancellation stopped until the graph had answered, and the branch made up its lead again.

**Fix.** The bank that drops the continuation of a lifted scope knows what the graph will say. So it cancels that part, and tells all banks, at once.

**Test.** `a_cancellation_that_meets_scopes_being_lifted_goes_on_without_the_graph`, in `two_bank_stories.rs`.

**Cost.** One more message to each bank for each such scope.
