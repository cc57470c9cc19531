# The tasks of a void escrow kept their job from its verdict

**Found by** two models: one that tested early puts, and one that checked a record of clients' calls, where eight records had too many unfinished tasks.

**How it showed.** After one kill of a putter, a job had its proof and no verdict, for good: a task of the first run waited for a pool that had no worker. With workers, 100,000 such tasks made `done` 47 to 60 s late.

**Cause.** A sweep found the queued tasks of jobs and scopes, but not those of escrows. They were dropped only by being delivered and handed back, a few in each commit.
That was a [decision](../escrows-in-a-bank.md#an-escrow-is-one-more-share), which took for granted that every queued task comes up in the end.

**Fix.** The sweep sifts them out. Every place where a task waits at a bank is a ready queue, so that covers pools, unknown types, sticky keys, wide tasks and pauses alike. No member is ever parked.

- In memory, each level counts its members by escrow, and the bank lists the levels that have any. A step filters a level's loose tasks or one pack, until the count is zero. So it needs no cursor, and tasks may come and go meanwhile.
- On disk, each run notes the escrows that it was written with, and only those blobs are read.

| what else we thought of | why not |
|---|---|
| Levels by escrow, as by scope | A void would read nothing. But a search has hundreds of escrows a second, so most levels would have a few tasks, and stored queues would change their keys. |
| Displace all of the job's queues, which drops what is void on its way | No new state, but each death would rewrite a frontier of gigabytes for a few tasks. |
| Turn a level over with `pop_old` and `push` | Our first plan. `pop_old` takes the oldest of the top pack only, so it never gets to the bottom. |

**Cost.** A queued member costs a look into a small map as it comes and goes. A level that is sifted changes its order among tasks of equal rank.
The new fields have defaults. A state from before is counted as it is opened, and its runs on disk are taken to have members of any escrow of which their spill has a share.

**Tests.** `the_queued_members_of_a_void_escrow_go_without_a_worker` among the escrows' stories, `the_members_of_a_void_escrow_are_sifted_out_of_packs_and_blobs_and_all_others_stay` in `queue_tests.rs`, and one for old states in `levels.rs`.
The stories' workers used to hand back void tasks as they joined, which hid this from the random one.
