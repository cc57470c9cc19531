# Tasks in memory filled a replica's disk

**Found by** the black-box check, in `hostile-faults` with seed 775410.

**How it showed.** Two runs each sent 1 GiB of children ahead. A follower with a disk of 4 GiB ended twice for lack of space, while its peers had over 2 GiB free.

**Cause.** The record has no sizes of files, but the rule for snapshots explains it. After a snapshot of 1 GiB the log may grow to 2.5 GiB before the next, however small the state has become, and each replica takes
its own at another moment. That is within the six times that we tell operators to allow. But we also promise that a frontier's growth never ends a replica, and only what was *spilled* could fail a job for room.

**Fix.** A replica takes a snapshot when its state has halved. While it is short of room its log is at most half the last snapshot, and it leaves out a snapshot that would not fit. If it still runs out, it tells
its leader, which fails the job with the most in memory if that grows.

**A tester of the fix** found that one more task of any job counted as growth. So when something else all but filled a replica's disk for 4 s, a job failed whose 100 MB of waiting tasks only got fewer.
They must now grow by 16 MiB. Test: `tasks_in_memory_that_waver…`. And on a disk of 300 MB the files of a failed job stayed, since its state had never had the 256 MiB whose loss calls for a snapshot.
On a disk that is short of room, 16 MiB now do.

**Tests.** `a_job_that_fills_it_with_the_log_and_snapshots_of_tasks_in_memory_kills_none_either` in the end-to-end tests' `spill.rs`. The rules for snapshots have one each: `a_snapshot_is_hastened…`,
`a_replica_that_is_short_of_room…` and `a_snapshot_that_would_not_fit…`.

**Cost.** A replica that is short of room writes up to four times as many snapshots. A replica's presence and status have one more flag. Results and goals in memory can still fill a disk that is smaller than we ask for.

**Later** `search-ring` failed a job with 3.8 of 4 GiB free. One threshold, of 512 MiB and four states, both shortened the log and failed jobs, though three of those states are for a long log. A job is now failed only below 512 MiB and one state.
