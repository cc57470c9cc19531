# A replica with an old log ignored `disk-gone`

**Found by** the storms of `crates/consensus/tests/faults.rs`, seeds 457 and 627, after [empty folders](../empty-folders.md) had stopped answering for seats.

**Showed as** a bank that stayed without a leader, though its operator kept declaring the empty folder gone.

**Cause.** A roll call needs that word from all who have data. A replica kept it only if its own log had a seat at that address, and an old log may not.

**Fix.** Without a leader, a replica keeps the word for any address. It forgets one that has no seat once it has a leader. It costs nothing.

**A story changed too.** `seen_keys_outlast_every_disk_of_their_bank_being_wiped_in_turn` wipes each disk while the last seat is still being filled, which leaves no leader.
It now demands that, after 2 s, before its operator speaks. Its faults and its verdict are as they were.
