# Damage to the ends of most logs could roll a bank back unnoticed

**Found by** the author of [the change that caused it](../one-sync.md), by reasoning.

**How it showed.** With the syncs of the note of the log's end held up on all three disks, jobs were confirmed all the same. Had the power failed and damaged those records, each replica would have taken that for a tear.

**Cause.** The note was synced by a thread, up to 0.1 s after the acknowledgement.

**First fix.** The note was synced first, unless the record itself took over 125 ms. With records of 150 ms, a power loss that zeroed the ends of all three logs still lost a confirmed job without a word.

**Fix.** The note is always synced first. No write with one sync can close the hole: damage can undo any part of that sync, and so leave just what a tear would. A tear must not stop a bank, since any power loss may leave one on every disk.

**Cost.** [A second sync for each write](../one-sync.md#two-syncs-always).

**Tests.** `no_write_is_confirmed_before_the_note_of_its_end_is_synced`, and `slow_disks_confirm_nothing_before_the_end_of_the_log_is_noted`, which fails with d30d071b.
