# A log that had lost its end was taken for whole

A newest log file that was missing or cut short went unnoticed, at a start and by `restore`, and confirmed jobs were gone. A flipped bit in the last
record was taken for a torn write. And every file in `volumes` that no snapshot named was deleted, whosever it was.

- **Cause:** each record vouches for those before it, and nothing vouched for the last.
- **Fix:** `end-of-log` says how far the log is durable. It is written after each sync and before the acknowledgement, and a log that ends before it,
  or lacks it, is damaged. Only files with the replica's own kind of name are deleted or set aside.
- **What remains:** the note is synced by another thread, at most every 100 ms. Damage to a record from that last moment before a *power loss* still
  looks like a tear, and makes the disk an old one, which the restart rule allows for. To close that, every commit would wait for two syncs in a row.
- **Tests:** `a_missing_or_damaged_file_is_refused`, `a_flipped_bit_in_a_confirmed_record_is_never_skipped` and
  `what_is_not_the_replicas_own_stays_where_it_is`, in `crates/replica/tests/folder.rs`.
- **Cost:** a write of 20 bytes to the page cache for each record, up to ten more syncs a second, and version 3 of the folder.
