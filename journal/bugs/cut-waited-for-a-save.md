# One unsaved table froze a whole job for its backup, and hung `suspend`

**Found by** a model that read the code, and shown by one that tested backups on real processes.

**How it showed.** With two of three disks left, a backup had no end, and the whole job stood still meanwhile. Without any fault, a backup paused a job for 20 s, for one table of 100 MB on slow links.

**The cause.** A cut has no record for an open escrow, so it waited for each to get its fate. The job was paused by then, so none could be paid, and nothing bounded the wait.

**The fix.** A bank makes the job's open escrows void once it has waited 2.5 s beyond the grace. That is always right. The copy then has the putter's task.

| option | |
|---|---|
| Wait for the escrows before the job is paused | A job that keeps putting always has some open, and a save that lacks a disk never ends. |
| Void them at once | Most saves end in well under a second, and each backup would throw their runs away. |

**Cost.** The putter and all that descends from it run again. That run waits for its own save, so later backups cannot keep it from finishing.

**Test.** The story `a_backup_waits_only_briefly_for_a_table_that_cannot_be_saved`.
