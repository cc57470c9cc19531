# A protected job went back for ever, for a table in `cx.kept`

**Found by** a model that tested backups and rewinds.

**How it showed.** A first task put a table unless `cx.kept` had it. After the disks were lost, the job went back 28 times in 60 s, and never ended.

**Cause.** A rewind ends the job's account, but no worker's `cx.kept`. The rerun passed the lost table on again. A worker asked about a kept table only if that might never have been saved.

**Fix.** Every bank hears of a rewind, and tells its workers in the same news that lets the job's tasks start again. Each then doubts all of its references, as it does those of early puts.
A run that uses one which its task did not come with asks the table's home. If no live worker has a copy, its worker [finishes its saves and joins anew](one-lost-table-led-to-the-next.md).

| what else we thought of | why not |
|---|---|
| All workers join anew at a rewind | Every other job would lose its running tasks, and every warm process its state. |
| The rewind names the lost tables | A client knows of the first that a task waits for, and there may be thousands more. |
| Ask about every kept table in each new job | Every spawn of a table would pay for that, in clusters that never go back. |

**Cost.** After a rewind, one question for each kept table that is used. A worker may join anew for a table whose copies are only away.

**The fix had bugs,** which a model found that tested it. It [cancelled other jobs' runs](rewind-cancelled-other-putters.md), and [a kept table could still pass unasked](done-after-a-lost-table.md), where the rest is listed.

**Test.** `a_job_goes_back_only_once_though_a_worker_has_kept_the_table_that_is_lost` in `end_to_end/rewinds.rs`.
