# Failed starts and failed snapshots filled a replica's disk

**Found by** a review of f82361c.

Each start began a log file of 260 KiB, also one that failed and was repeated by a service manager. And if the child that takes a snapshot always
failed, as it did when the replica had inherited an ignored `SIGCHLD`, the log grew for ever.

- **Fix:** a start goes on in the last file, and a record that says nothing new is not written. The signal is reset before a fork, and after three
  failures in a row the replica pauses and takes the snapshot itself.
- **Test:** `starts_that_get_nowhere_take_no_room` in `crates/replica/tests/folder.rs`, and
  `a_snapshot_is_taken_in_the_end_though_every_child_fails` in `crates/replica/src/surveys.rs`.
- **Cost:** a stall for that snapshot.
