# A seat waited for a successor that was of no use

**What happened.** A replica with a full disk failed at each start, and its seat never went to the spare. A spare that was short of room was seated before one with plenty, and a job failed. A model that tested the banks found both. Reading showed that a spare which never caught up was kept for ever.

**The cause.** A leader went by who answered, not by who got anywhere.

**The fix.** It counts how long a seat has lacked a committed entry, which an idle seat never does. Spares with room come first, then those that have caught up. A slow successor gets a rival after 10 s, or 20 s for a dead seat. Turning it out would never end if the state took longer than that to send.

**The tests.** `a_replica_that_fails_at_every_start_keeps_no_spare_out`, `a_spare_with_room_comes_before_one_without` and `a_spare_that_is_slow_to_catch_up_gets_a_rival`.

**What it cost.** A large state may be sent to two replicas at once. A spare that is short of room is still seated if there is no other.
