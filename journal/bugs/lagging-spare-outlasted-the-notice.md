# A spare that lagged never got the seat of a replica with notice

**Found by** the author of [an earlier fix](spare-swept-before-it-listened.md), by reasoning.

**How it showed.** In the crate's simulation, two of three replicas had notice, and two spares had the whole log but stayed seconds behind in applying it. No seat moved, so the bank would have gone with those two disks.

**Cause.** A vote that works was never given up for one that lags, though it was about to go.

**What we tried.** After 15 s of notice, any spare that had the log got the seat. That moved both seats in the simulation.

**Why we undid it.** A model that tested it let the spare's disk hang after 12 s. The spare still got the seat, and a bank of one seat never served again, in 4 runs of 4, though the drained replica ran with all the data.
A change of seats could not be taken back then.

**Second try.** [Now it can](spare-died-during-a-hand-over.md), so we put the rule back for any spare that does not say that its disk hangs. A new test failed: a change of one seat of three needs no word from the spare, so it is never taken back. A hung spare got that seat, and a sound replica was released.

**Fix.** After 15 s the leader makes an empty entry, and a spare that lags gets the seat once it has saved that. Its disk has then just worked.
15 s is one and a half times `--replace-after-ms`. A second spare is called after 10 s, and so has 5 s to do better.

**Not chosen.** To hand over at once gives up a sound vote for a slow one at every restart by SIGTERM. To go by the leaver's `--drain-timeout` needs a new field, and the machine's real notice may be shorter than that.

**What is left is no loss that a design could prevent.** A bank is lost if most of its disks are destroyed before any other disk has its state, or before a majority has agreed on the new seats. On starved machines no time bounds either.
Such a replica never exits with 0, so nothing says that its disk may go, and P7 does not cover the loss of most disks. The manual asks for more than 15 s of notice.

**Tests.** `spares_that_go_on_lagging_get_the_seats_in_the_end`, and `a_lagging_spare_whose_disk_hangs_before_its_turn_leaves_the_bank_to_the_old_seats` for what made us undo it.
