# A `tmpfs` that was mounted for one node was refused as its folder

**What happened.** Once [folders were made private](folders-open-to-other-users.md), a replica whose `--dir` was a new `tmpfs` did not start: "it is there for all users".

**Why.** Any sticky folder was taken for one like `/tmp`, and the root of a new `tmpfs` has the same mode.

**The fix.** A sticky folder is refused only if it is one of the system's temporary folders, or has another user's files. Otherwise it is closed like any other.

**Test.** `private::a_disk_that_was_mounted_for_a_node_is_closed_though_it_began_open_to_all`, and `spill::a_job_that_fills_the_disk_of_one_replica_fails_and_kills_none`, which found it.
