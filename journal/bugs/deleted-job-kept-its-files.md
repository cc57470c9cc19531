# A deleted job now and then kept its files

**Found by** `a_job_that_is_deleted_gives_back_its_room_though_others_stay`, which waited 120 s in vain once. Of 51 more runs, 46 passed, and five on a busy machine were cut off at 25 s.

**Cause, by reading only.** A snapshot was hastened when the stale files grew. If an earlier snapshot frees its log between the same two looks as the job goes, they do not grow, and an idle bank takes no other.

**Fix.** On such a disk, the state's loss of 16 MiB of blobs hastens one too. That does not depend on when the files are counted.

**Cost.** At most one more snapshot for each such loss, on a disk with little room.

**Test.** `a_job_that_goes_just_as_a_snapshot_frees_the_log_hastens_another` plays those two looks, and fails without the fix.
