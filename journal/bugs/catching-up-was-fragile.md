# A replica that was catching up could lose its vote, its progress or the bank's time

All three were found by reading, and shown first by their tests.

1. **A kill while a snapshot replaced entries of a later term cost a vote.** The restart token named the old end of the log, which such a snapshot does not cover. Now it also names the snapshot
   that is being written, and a disk with either will do.
2. **A snapshot whose link broke was sent again from its start,** so on links that broke often it never arrived. Now the leader keeps the transfer for 10 s, and goes on from the first chunk that has no receipt.
   A receiver that has lost the start says so, and gets all of it.
3. **A spare whose disk hung while it caught up stayed the chosen one,** beside a sound one, because only a voter could count as hung. Now any replica does. One without a vote gets the 10 s, and a second more for each 2 MB of its snapshot.

- **Tests:** `a_kill_while_a_snapshot_replaces_entries_of_a_later_term_costs_no_vote` in `crates/consensus/src/node/snapshots.rs`; `a_snapshot_goes_on_where_it_was_when_its_link_broke` and
  `a_spare_whose_disk_hangs_while_it_catches_up_makes_way_for_another` in `crates/consensus/tests/stories.rs`.
- **Cost:** a field in the token, a new message between replicas, and a receipt for each chunk. A leader holds a snapshot for 10 s after its receiver has gone. A disk that hangs on a snapshot of 1.2 GB is given up only after ten minutes.
