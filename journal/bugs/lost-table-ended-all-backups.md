# After a bank's write-off every backup failed, and the job ran on

**Found by** a model that tested backups, `suspend` and `resume` on real processes.

**How it showed.** A result's table was lost with a bank. No backup succeeded from then on, and the job went back only at its end, which threw away all that it had done since.

**The cause.** The client told the home of a lost table that its export met. But here the cut itself met it, and the client got only a text.

**The fix.** The home strands a job whose cut fails for a flaw, if something has been written off since it began. A cut that fails for want of room does not count.

**Test.** The story `a_backup_that_meets_a_lost_table_sends_its_job_back`.
