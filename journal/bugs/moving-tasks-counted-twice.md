# A restart of the workers failed a job that had tasks on disk

**How it showed.** A job had 155 of 256 MiB on disk, and no longer grew. When its workers were restarted, or one of another version joined, it failed as over that limit.

**Found by** a tester of the operator's tools.

**Cause.** When the workers' types change, waiting tasks move to other queues, and so are read from disk and written anew. They were read in order of rank, from all files side by side. So every old file stayed until the end, beside the new ones.

**Fix.** They move one file at a time, the one with the best task first. And their coming back to disk is not taken for growth on a replica that is short of room.

**Test.** `a_queue_that_moves_gives_up_its_disk_as_it_goes`, in `queue_tests.rs`.

**Cost.** For the seconds of the move, priorities are kept less well. An entry may read one whole file more.
