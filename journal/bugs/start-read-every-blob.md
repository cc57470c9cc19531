# A replica read all of its blobs before it served

**How it showed.** A start read and hashed every file in `volumes`: the frontier on disk, which may have 32 GiB, the seen keys and the lemmas. After a power loss none of that is in memory, and every replica does it at once, so no task ran meanwhile.

**Found by** its author, by reading.

**Fix.** A start checks the first 32 MiB of blobs as before. Of the others it only sees that they are there and have their sizes, which the snapshot now lists. A thread then reads and hashes them, for half of the time, while the replica serves.
No damaged byte can be used meanwhile, since [every read is checked](damaged-blob.md). Damage stops the replica, as it does if it comes later, and leaves a note that has the next start check everything and set the log aside. A restore from a backup checks everything too.

**Test.** `a_start_does_not_wait_for_many_blobs_and_their_damage_is_found_all_the_same` in `crates/replica/tests/folder.rs`.

**Cost.** A snapshot's file has another encoding. Damage in a large folder takes a second start to mend. Until all is checked, that replica [is not called healthy](unchecked-replica-was-called-healthy.md).

**What is left.** The snapshot and the log are [still read whole](../../known/banks/start_reads_the_whole_folder.sh), since they *are* the state that is kept in memory.
Results and waiting tasks have [since left them](../results-in-files.md). Open scopes and the graphs of goals have not.
