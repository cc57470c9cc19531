# A log that had lost its end was taken for whole

**Found by** a review of f82361c.

A newest log file that was missing or cut short went unnoticed, at a start and by `restore`, and confirmed jobs were gone. A flipped bit in the last
record was taken for a torn write. And every file in `volumes` that no snapshot named was deleted, whosever it was.

- **Cause:** each record vouches for those before it, and nothing vouched for the last.
- **Fix:** `end-of-log` says how far the log is durable. It is written after each sync and before the acknowledgement, and a log that ends before it,
  or lacks it, is damaged. Only files with the replica's own kind of name are deleted or set aside.
- **What that left** was [damage just before a power loss](damage-before-a-power-loss.md).
- **Tests:** `a_missing_or_damaged_file_is_refused`, `a_flipped_bit_in_a_confirmed_record_is_never_skipped` and
  `what_is_not_the_replicas_own_stays_where_it_is`, in `crates/replica/tests/folder.rs`.
- **Cost:** a write of 20 bytes for each record, and version 3 of the folder.
