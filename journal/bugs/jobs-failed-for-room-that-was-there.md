# Jobs failed for room that was there, or could have been

**Found by** a model that tested the banks, and by the black-box check in `search-ring`.

| how it showed | cause | fix |
|---|---|---|
| After the job with the most had failed, the next one did too, on a disk that was then 95% free. | Growth was counted anew from what was left, while the first job's files were still there. | A bank may grow back by 256 MiB of what it has lost. |
| Deleting three jobs freed nothing, and the next job failed. | Files go with a snapshot, and none was due. | A replica takes one for 16 MiB of stale files, from twice its reserve down. |
| A job failed with 3.8 of 4 GiB free. | The reserve was four times what the state counts for in memory. | It is twice that, or twice the log and its snapshot if that is less. |

**Tests.** `a_second_job_may_grow_into_the_room_of_one_that_has_failed`, `a_job_that_is_deleted_gives_back_its_room_though_others_stay` and `the_reserve_goes_by_what_the_state_takes_on_the_disk`.
`search-ring` itself was not run again.

**Cost.** A replica with under 1 GiB free takes more snapshots.
