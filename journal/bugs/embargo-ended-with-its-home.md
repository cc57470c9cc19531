# A task of a partial job started when its home was written off

**Found** on real processes, and then by seed 307 of `sim --suspensions` at 251b708e: "task 370 ran before job 1.8 was whole".

**Cause.** Bank 1 was resuming the job, and had dealt a task to bank 0. Bank 1 was written off at 2.60 s. Bank 0 ended the [embargo](../resuming.md) in the entry that told it so,
and handed the task out in that same entry. A lost home's job is cancelled only later.

**Fix.** The embargo of a lost home lasts for as long as the bank has tasks of that job. No more can come, since a bank takes no batch from a lost one.

**Test.** `no_task_starts_between_the_write_off_of_its_home_and_the_end_of_its_partial_job`. Later commits change what a seed does, so we also replayed seed 307 on 251b708e with only this fix.
The two traces are the same up to that hand-out. With the fix no task of the job starts, and the seed passes.
