# Clean-ups that were over a bank's limit were dropped

**How it showed.** By reading, and then in a story: 2 MB of clean-ups fell due at a bank with a limit of 1 MiB. They were dropped with one `cleanup_failed` event, and their objects stayed for ever.

**Found by** its author, by reading.

**Cause.** The clean-ups of one entry make a job, and the job with the most unfinished tasks is failed. For the same reason clean-ups could fail a user's job, and one whose descendants ran away took its neighbours with it.

**Fix.** A clean-up no longer counts toward the limits on the frontier: its bytes were in memory before its table was freed. What it spawns does count. If that has its job cancelled, each clean-up that has not finished
moves to a job of its own, and is given up only if that is cancelled too. Clean-ups never go to disk, where tasks are dropped unread. So that those which no worker can run do not fill a bank, it refuses `put_object` while 2 GiB of them wait.

**Tests.** The three about clean-ups in `limit_stories.rs`.

**Cost.** That new limit, where over 2 GiB of clean-ups that fell due in large batches could wait on disk before. A waiting clean-up takes about 80 bytes more.

## The children of other clean-ups

What a clean-up had spawned was still dropped with the job. Now only clean-ups of one type share a job, so code that runs away harms no other code's clean-ups. The test is `cleanups_that_fall_due_together_share_a_job_only…`.
It costs a job for each type that an entry frees.

**Among clean-ups of one type this stays a [limit](../../docs/limits.md#the-cluster),** and the event says what was dropped. A commit does not say whose child a task is, so a bank cannot drop one clean-up's descendants alone. A job for each clean-up would
[starve the users' jobs](../scopes.md), and to keep each until its job has ended, so as to run it again, would keep its tables for as long as any neighbour waits.

## Clean-ups that could not be dropped

One of an old version waited for ever once the last old worker had gone, kept its tables, and counted toward the 2 GiB. To run it on a newer version would break the promise that no task is decoded by another type, and to drop it after
some time would lose objects whenever a worker is merely away. So it still waits, and `allback write-off clean-ups` ends that, as `status` says. The order names a type and not a job, since each entry that frees objects makes a job.
Each bank displaces that type's queue and drops only the clean-ups in it. The test is in `end_to_end/cleanups.rs`.
