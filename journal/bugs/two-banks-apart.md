# Nothing that was held back was freed while two banks were apart

**How it showed.** Banks 1 and 2 could not hear each other, and the first bank heard both. The tables of a keyed line stayed, though its job began over 10 s later and had been deleted.

**Found by** the review of f82361c.

**Cause.** A table that is held back waits for news from every bank, or from a [circle](../circles.md) on which all of its banks agree. The two had no news of each other, and all three drew different circles.

**Fix.** A bank whose circle differs from that of one in it relays the last epoch that each bank has cleared for all tables. That is a fact which stays true, so it may come late and by any way. No bank is skipped.
To make the circles agree would have cut a healthy bank off from the first.

**Test.** `two_banks_that_are_apart_clear_their_epochs_by_way_of_a_third`, in `two_bank_stories.rs`.

**Cost.** While circles differ, each bank's news has an entry for every bank, and is sent more often. Snapshots have two more fields.

**What is left.** Only news is relayed, and no credit. A worker that keeps a borrowed table of the bank that its own cannot hear gets no share of it, and clears no epoch until the link is mended.
[A cut under load](../../known/banks/two_banks_apart_under_load.sh) still leaves tables, probably for that reason. Nor does the relay help while a fourth bank is down.
