# A spare that lagged never got the seat of a replica with notice

**Found by** the author of [an earlier fix](spare-swept-before-it-listened.md), by reasoning.

**How it showed.** In the crate's simulation, two of three replicas had notice, and two spares had the whole log but stayed seconds behind in applying it. No seat moved, so the bank would have gone with those two disks.

**Cause.** A vote that works was never given up for one that lags, though it was about to go.

**What we tried.** After 15 s of notice, any spare that had the log got the seat. That moved both seats in the simulation.

**Why we undid it.** A model that tested it let the spare's disk hang after 12 s. The spare still got the seat, and a bank of one seat never served again, in 4 runs of 4, though the drained replica ran with all the data.
A change of seats could not be taken back then. [Now it can](spare-died-during-a-hand-over.md), but we have not tried again.

**The bug is open.**
