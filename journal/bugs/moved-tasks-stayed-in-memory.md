# Tasks that moved to another queue filled a replica's memory

**How it showed.** A job had 1,844 MiB on disk, under `--frontier-mb 128`. When a worker of a new version joined, the replica went from 160 to 1,600 MiB. Held to the 1,408 MiB that we advise, it died, and again at each start.

**Found by** a tester of the operator's tools.

**Cause.** The tasks are written anew, and a new blob is in memory until a snapshot is saved. A snapshot was hastened when the blobs had grown *in all*, and here an old one goes for each new one.
A replica that catches up has a second cause: its snapshot comes only after all the entries that it has been sent, and those that move tasks are a few bytes each.

**Fix.** Every blob that is made counts toward the next snapshot. And a follower that has over 384 MiB of them in memory moves the rest to files without names, until a snapshot saves them.

**Tests.** `blobs_that_take_the_place_of_others_count_as_new`, in `limit_stories.rs`, and `a_blob_in_a_scratch_file_takes_no_memory_and_is_still_saved`.

**Cost.** A snapshot has two more counters. More snapshots while tasks move, and while seen keys or lemmas are merged. A follower that is so far behind writes those blobs twice. On a file system without `O_TMPFILE` it warns, and keeps them in memory.

**A leader was left out,** as its author found by reading: on a slow disk it held up to 1 GiB of blobs while one snapshot waited for another. Now the disk's thread moves what such a snapshot has beyond 384 MiB to those files, on any replica.
The test is `the_blobs_of_a_snapshot_that_waits_for_a_slow_disk_do_not_fill_the_memory`. It was not tried on real processes. The log waits for those writes, which are not synced.
