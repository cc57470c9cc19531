# A worker stayed out once the leader's name had led to a follower

**What happened.** For 3 s the leader's name gave an address that had passed to a follower. A worker that dialed then never joined. A model that tested outside faults found it.

**The cause.** A caller keeps each link that answers its pings, and waits there for a leader.

**The fix.** While it hears no leader, it looks each link's name up every 2 s, and drops the link if the name leads elsewhere. Not chosen: to dial anew in any case, since [handshakes slow a bank that is in trouble](../overload.md).

**The tests.** `a_name_whose_replica_answers_and_never_leads_is_looked_up_again` and `a_link_that_is_verified_closes_if_its_name_has_moved`.

**What it cost.** Those lookups.
