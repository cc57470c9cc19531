# One unsaved table froze a whole job for its backup, and hung `suspend`

**Found by** a model that read the code, and shown by one that tested backups on real processes.

**How it showed.** With two of three disks left, a backup had no end, and the whole job stood still meanwhile. Without any fault, a backup paused a job for 20 s, for one table of 100 MB on slow links.

**The cause.** A cut had no record for an open escrow, so it waited for each to get its fate. The job was paused by then, so none could be paid, and nothing bounded the wait.

**The fix.** [A cut no longer waits](../cuts-without-waits.md). It copies the understudy of an open escrow and leaves out the members, as it would if the escrow were void. The escrow itself goes on.
A first fix made open escrows void after 2.5 s, which still paused the job for that long and threw its work away.

**Cost.** A job that is resumed from the copy runs the putter again, and all that descends from it. An escrow whose save ends during the pause becomes firm only after that.

**Tests.** The stories in `escrows/stories/cuts.rs`.
