# A replica that was stuck, replaying or without a disk looked well

**Found by** a review of f82361c.

Heartbeats have a thread of their own, and wait for nothing. So a leader whose server was stuck kept the lead for ever. A replica that was still
replaying its log was healthy, and won elections. And a follower whose syncs hung stayed healthy, kept all that it was sent in memory, and was never named.

- **Fix:** each replica tells the others how fit it is. A mark that goes through the server's queue shows whether that keeps up. One that is 2.5 s behind,
  there or on its disk, is not healthy, and leaves the lead to a fitter one. While its disk stands still it takes no entries, and after 10 s it counts as
  absent: it is named, and a spare takes its seat.
- **What that broke:** a leader holds a snapshot back while the receiver says that it is swamped, and one that counts as absent says nothing. So after
  10 s it was sent every blob, and kept them all in memory. Now a snapshot flows only to a replica that is present and has room
  (`a_snapshot_does_not_pile_up_...`). The storm `a_bank_recovers_from_stuck_state_machines_and_hung_disks` has spells that are long enough for all this.
- **Tests:** `a_replica_whose_state_machine_is_behind_...` and `a_follower_whose_disk_hangs_...` in `crates/consensus/tests/stories.rs`, and the one in `crates/replica/src/pace.rs`.
- **Cost:** a server wakes five times a second more. A stall of 2.5 s costs a change of leader, and a bank all of whose disks stand still for 10 s an election.
