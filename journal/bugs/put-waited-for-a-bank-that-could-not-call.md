# A put waited for a disk whose bank could not call the table's home

**Found by** a model that tested [the fix for late reports](late-report-saved-a-table.md), which brought it in. It kept one bank from opening connections to another, as a wrong firewall rule would.

**How it showed.** Puts of 6 MB over links of 4 MB/s had not returned after 25 s, in 2 of 2 runs. The putter's log blamed the home, which was well.

**Cause.** `Placer::inquire` waits for `Has` from each keeper whose bank is not away. That answer travels on the link which the keeper's bank dials, and `Peer::is_away` sees only the other link. So the putter never hears `Short`, and neither vouches for the copy nor makes another.

**Proposed cure.** Take a peer that `is_cut_off` to be away for inquiries. Or answer `Short` after 2 s without `Has`, so that the putter vouches.

**It is open.** [A script](../../known/operator/put_waits_for_a_bank_that_cannot_call.py) shows it.
