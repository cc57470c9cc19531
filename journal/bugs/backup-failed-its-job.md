# A backup failed its job

**Found by** a model that tested suspending and resuming.

**How it showed.** A backup filled a bank's disk to its reserve and was dropped. Seconds later the job failed for a full disk, and there was no copy.

**Cause.** The files of a dropped cut stay until the next snapshot. Nothing hastened that, so the replica stayed short of room, and the next growth failed the job.

**Fix.** A replica that seems short counts the files that its state no longer has as free, up to half of its reserve, and hastens a snapshot for them. Until the leader hears that, a job may grow into the room of the cut, by up to 128 MiB.

**Test.** `files_that_the_next_snapshot_frees_hasten_it_and_are_no_shortage`.

[The rules for a full disk](../room.md) have changed since.

**Cost.** A replica that is nearly full lists its blobs ten times a second, and says that it is short up to 0.2 s later.
