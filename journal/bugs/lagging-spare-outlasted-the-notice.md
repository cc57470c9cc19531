# A spare that lagged never got the seat of a replica with notice

**Found by** the author of [an earlier fix](spare-swept-before-it-listened.md), by reasoning.

**How it showed.** In the crate's simulation, two of three replicas had notice, and two spares had the whole log but stayed seconds behind in applying it. No seat moved, so the bank would have gone with those two disks.

**Cause.** A vote that works was never given up for one that lags, though it was about to go.

**Fix.** After one and a half times `--replace-after-ms`, 15 s, any spare that has the log will do. A rival starts after 10 s, and the default notice lasts 30. To take a slow spare at once would pass over a quick one that starts a moment later.

**Cost.** A drained replica may be succeeded by a slow one. A notice of under 15 s gains nothing, and a spare that comes too late to be sent the state cannot be helped.

**Test.** `spares_that_go_on_lagging_get_the_seats_in_the_end`.
