# Nothing that was held back was freed while two banks were apart

**How it showed.** Banks 1 and 2 could not hear each other, and the first bank heard both. The tables of a keyed line stayed, though its job began over 10 s later and had been deleted.

**Found by** the review of f82361c.

**Cause.** A table that is held back waits for news from every bank, or from a [circle](../circles.md) on which all of its banks agree. The two had no news of each other, and all three drew different circles.

**Fix.** A bank whose circle differs from that of one in it relays the last epoch that each bank has cleared for all tables. That is a fact which stays true, so it may come late and by any way. No bank is skipped.
To make the circles agree would have cut a healthy bank off from the first.

**Test.** `two_banks_that_are_apart_clear_their_epochs_by_way_of_a_third`, in `two_bank_stories.rs`.

**Cost.** While circles differ, each bank's news has an entry for every bank, and is sent more often. Snapshots have two more fields.

**Under load it still left tables,** as a tester of the fix found. A worker that kept a borrowed table of the bank that its own could not hear got no share of it, and so cleared no epoch.
That call and its answer now go by way of a bank whose circle has both, and are made again whenever the way changes. A call that is answered twice was harmless already.
The test is `a_worker_gets_a_share_of_a_borrowed_table_by_way_of_a_third_bank`. Snapshots have one more field.

**What is left.** No other credit is relayed, so a table of which the other bank has a share waits for the link. Nor does the relay help while a fourth bank is down.
