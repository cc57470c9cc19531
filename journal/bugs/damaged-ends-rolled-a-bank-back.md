# Damage to the ends of most logs could roll a bank back unnoticed

**Found by** the author of [the change that caused it](../one-sync.md), by reasoning.

**How it showed.** With the syncs of the note of the log's end held up on all three disks, jobs were confirmed all the same. Had the power failed and damaged those records, each replica would have taken that for a tear.

**Cause.** The note was synced by a thread, up to 0.1 s after the acknowledgement.

**Fix.** It is synced first, unless the record itself took over 125 ms. Two syncs always would close the hole, but a write would then take 500 ms at P5's floor. P5 is promised there, and no promise covers damage to most disks.

**Cost.** A second sync for each write: 0.19 ms a commit on a fast disk and 0.3 ms a verdict, as [measured when it went](../one-sync.md#what-it-gained).

**Test.** `no_write_is_confirmed_before_the_note_of_its_end_is_synced`, and `quick_disks_confirm_nothing_before_the_end_of_the_log_is_noted`.

**What is left** has [a test](../../known/operator/damaged_ends_on_slow_disks.py). No write with one sync can close the hole: damage can undo any part of that sync, and so leave just what a tear would. A tear must not stop a bank, since any power loss may leave one on every disk.
So it takes a second sync at P5's floor. We have not measured whether P5 would bear that.
