# A folder that had just been closed was still in use

**Found by** CI.

**How it showed.** `a_flipped_bit_in_a_confirmed_record_is_never_skipped` closed a replica's folder, opened it again, and got `InUse`.

**Cause.** The lock ended only once every copy of its file was closed. A child that another thread has forked has one until its `exec`. A worker's folder had the same lock.

**Fix.** `FolderLock` unlocks the file when it is dropped.

**Test.** `a_childs_copy_of_the_file_does_not_keep_the_lock`.

**Cost.** None.
