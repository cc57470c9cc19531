# Verdicts waited for the saves of many puts

**Found by** the review of f82361c, and by the black-box check's `tail-cancel` and `large-stubs`.

**How it showed.** With no fault:

- Sixteen workers each put 100 MB at once, for three disks behind links of 1 Gbit/s. The verdict came 10 to 24 s after the last task.
- One task put 300,000 tiny tables, and its verdict took 5 to 9 s.
- A short job's last table waited 13 s behind another job's thousands on the same worker.

**Cause.** A put returned if its worker's unsaved tables would take under 3 s at the rate that saves had lately shown. But every worker had 3 s of the same disks, and a rate
of the past says little: others begin to save, or tiny tables come more slowly than their first batch did.

**Fix.** The measure is gone, with the messages that spread it. A worker may have a fixed amount unsaved: 2.25 MiB, in which a table counts for 32 KiB besides its bytes and references,
so at most 72 tables. If more workers run tasks than failure domains have disks, each has only its part of 2.25 MiB a domain. Any other put opens and saves its table before it returns, as a client's does.
Such a save waits in no queue behind the worker's others. With three copies, a disk has at most 7 MB to take once the last task has ended.

**Tests.** `a_verdict_does_not_wait_for_the_tables_that_many_workers_put_at_once` and `a_task_runs_only_a_few_tables_ahead…` in `sim/tests/holds.rs`.
The stories that need a put of 5 MiB to return before its save now say so in their `Shape`, and half of the seeds allow 64 MiB.

**Cost.** A line that puts large tables waits for each save again, as it did before [one put for any size](../one-put.md), and a large table that is soon dropped is saved all the same.
With over 72 workers for each domain that has disks, every put waits for its save.
On four busy cores, one run each, a hop of `relay` went from 1.4 to 1.7 ms at 4 KB, from 14 to 40 ms at 768 KB, and from 243 to 304 ms at 24 MB. The customer's search was not measured again.

**What is left.** `large-stubs` has passed since, with no stall over 2.5 s. `tail-cancel` ran once, on four overloaded cores, and failed: its job reached its cancel but ended some 10 s over its 700 s,
and 259 files seemed to outlive their tables by up to 50 s, while the census took 30 s for a round. No verdict took over 3.6 s, and no worker was fenced. It needs a run on a quiet machine.

## Disks of under 2 MB/s

**Found by** its author, by reading: the last 7 MB take those over 3.5 s, after every job. At 250 KB/s, one put of 2 MB had its verdict 8 s late.

**Fix, in part.** Each store times its saves (`store/src/save_pace.rs`). After one that took over 0.25 s, a worker leaves unsaved only its part of what the disks would take in 1.2 s at that pace, and any other put waits.
Unlike the old measure, this can only lower the fixed amount. The tests are `a_slow_save_lowers_the_pace…` in the store and `a_worker_leaves_no_more_unsaved…` in the worker.

**A worker's first puts** still returned, since no save had been slow yet. To begin with no allowance would stop every first put while its bank or the other disks stand still, and a trial write would judge only the worker's own disk.
So the disks are trusted with 320 KiB, or with the most that a save has shown. A put beyond that makes its unsaved table as usual, and waits for its copies unless something keeps it from being saved at all.
The test is `unsaved_tables::a_put_of_more_than_the_disks_…`. It costs each worker the wait for about one save.
A tester of the fix found that this is 1.5 s while its bank or a needed worker is paused, and as long as a needed disk hangs, since that looks like a slow one.

**What is left** is a disk that turns slow after it was quick: only a put that always waits would help.

**Cost.** After a save that was slow for any reason, a worker's next puts may wait for theirs.

The timing of saves and the trial are [gone since](../flat-unsaved-tables.md).
