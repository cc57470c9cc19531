# A restored bank that lacked a backup waited for an operator after one kill

**Found by** a model that aimed kills at a restored bank's first roll call: 7 of 16 showed it.

**How it showed.** Two seats were restored and the third was empty. After the kill the bank had no leader until `disk-gone`.

**Cause.** The restored replicas spend their [rights](../first-start.md) as the roll call begins. That the empty one had been there before was only in their memories, and held only for that process.

**Fix.** They tell the empty replica, which saves it as its [past](../empty-folders.md). The roll call waits for that, so no right is spent before. The note says only that the folder has never had anything, which stays true until it is filled.
A wipe takes it along, so a folder that was released still answers for no seat. An image with the note is one old disk, like an image of a restored folder.

To pass the excuse only from memory to memory would have mended the caller's death, and not that of the empty replica.

**Cost.** One more sync before such a start. The file `why-empty` has one more word, which an earlier release takes for no reason at all.

**Test.** `a_kill_at_any_moment_of_a_restore_that_lacks_a_backup_needs_no_operator` in `crates/consensus/tests/first_start.rs`.
