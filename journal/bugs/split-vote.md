# A split vote left a bank without a leader for over a second

All followers lose a silent leader at the same moment, and stood for election after a random 20 to 220 ms. With five
seats, two sometimes stood within one round trip of each other, and the retry came too late for the budget of 1 s.

- **Found by** the story `a_leader_that_falls_silent_is_succeeded_within_a_second`, over 100 seeds.
- **Fix:** followers stand in the order of their seats, 50 ms apart.
- **Regression test:** that story, in `crates/consensus/tests/stories.rs`.
