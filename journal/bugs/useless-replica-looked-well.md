# A replica that was stuck, replaying or without a disk looked well

Heartbeats have a thread of their own, and wait for nothing. So a leader whose server was stuck kept the lead for ever. A replica that was still
replaying its log was healthy, and won elections. And a follower whose syncs hung stayed healthy, kept all that it was sent in memory, and was never named.

- **Fix:** each replica tells the others how fit it is. A mark that goes through the server's queue shows whether that keeps up. One that is 2.5 s behind,
  there or on its disk, is not healthy, and leaves the lead to a fitter one. While its disk stands still it takes no entries, and after 10 s it counts as
  absent: it is named, and a spare takes its seat.
- **Tests:** `a_replica_whose_state_machine_is_behind_...` and `a_follower_whose_disk_hangs_...` in `crates/consensus/tests/stories.rs`, and the one in `crates/replica/src/pace.rs`.
- **Cost:** a server wakes five times a second more. A stall of 2.5 s costs a change of leader, and a bank all of whose disks stand still for 10 s an election.
