# Replicas with notice left in their seats, beside healthy spares

**What happened.** Three seats got SIGTERM at once, with three spares running. One spare was seated and given the lead, and the other two seats ended within 10 ms. With their folders the bank was lost, in 6 of 10 runs. A model that tested the operator's tools found it.

**The cause.** Spares have links only to the seats, so the new leader knew no other spare yet. It said that there was none, and a replica ends at once on that word.

**The fix.** Nobody says so for 3 s after a seat has moved or a spare was catching up.

**The test.** `nobody_is_told_that_there_is_no_spare_while_spares_are_only_late`.

**What it cost.** With too few spares, the replicas that get none end 3 s later.
