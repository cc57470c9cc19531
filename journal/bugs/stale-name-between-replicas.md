# A name that was out of date left a bank without a leader

**What happened.** Replicas restarted at new addresses, and for 3 s one's name led to another. The bank had no leader until they were restarted again. A model that tested faults outside the cluster found it.

**The cause.** The wrong replica's answers were disregarded, but kept the link open, so the name was never looked up again. They also counted as signs of life of that seat.

**The fix.** Such a link is dialed anew after 2 s, and its answers count for no seat.

**The test.** `a_name_that_has_led_to_another_replica_is_dialed_anew`.

**What it cost.** An address in `--peers` that is not spelled as its replica advertises it is dialed every 2 s.
