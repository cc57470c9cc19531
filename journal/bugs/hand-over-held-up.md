# A bank that failed during the hand-over of another kept its scopes open

**How it showed.** Bank 2 was paused just as bank 1 began to hand over. A job with a scope at bank 1, and nothing at bank 2, had no verdict until bank 2 was back.

**Found by** a tester of [the fix before](hand-over-without-looking.md).

**Cause.** The others park all that they have for a bank that hands over, and there was no way back. It waited for a third bank twice: for its last word, and in the end for it to acknowledge what it had been sent.

**Fix.** Both waits now come before the first account leaves, and until then the retiring bank calls the hand-over off if another is away for 2.7 s, in either direction. The first bank puts it back to `draining`, and everyone
sends what was parked. Hand-overs are numbered, so a last word counts only for the one that it was said in. Once accounts leave, only the first bank is needed.

**Test.** `a_job_ends_though_a_third_bank_falls_silent_at_any_moment_of_a_hand_over`, in `sim/tests/removals.rs`.

**It missed a bank whose disk hangs,** as a tester of the fix found. A leader with no successor, in a bank of one replica or with another one down, went on talking though it saved nothing.
So the bank never counted as away, and gave no last word. A leader whose disk has stood still for 10 s now steps down in any case, as a follower then stops answering.
The test is `a_leader_whose_disk_hangs_gives_up_even_if_nobody_can_follow_it`, in `crates/consensus/tests/stories.rs`. It costs such a bank an election once its disk is back.

**Those 10 s still held up the scopes,** as its author knew. Now a hand-over that has waited 4 s for a third bank is called off too, whatever that bank says, and rests for 10 s. Each further try waits twice as long,
or one steadily slow bank would keep the others from ever retiring. So a bank whose syncs take seconds [can still hold up a scope](slow-third-bank-held-up-jobs.md) that has outlasted the rest. The test is `a_third_bank_whose_disk_hangs_or_is_slow_…`
in `sim/tests/removals.rs`. Beside a slow bank, a retirement takes 14 s longer or more. A tester of the fix saw 40 s instead of 12 with syncs of 2 s, and 73 instead of 18 with syncs of 3 s.

**Cost.** A hand-over may take one more round trip. Its stage can go back. What was parked is sent in one entry. The membership and the messages about removals have changed.
