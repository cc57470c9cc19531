# A protected job was `done` with "no proof" after a write-off

**Found by** a model that tested backups, `suspend` and `resume` on real processes, and by a model that read the code.

**How it showed.** A task read a table that was written off, and its `on_failure` took its place, though the job had a whole backup. The script lost the disks a second time while a rewind was importing tables.

**Causes.** A job goes back if a task is given up and something was written off since the job's tables were made. Three things got that wrong:

- The new account noted the write-offs so far when it was opened, which is after the import. One during the import passed for older than the tables that it had taken.
- A task with a final error was replaced at its own bank, where nobody knows that its job is protected.
- Word of a write-off travels beside the channels, so a failure could reach the job's home first.

**The fix.** The client notes the write-offs before it imports, and the home dates the account by those. That also holds for a protected `resume`.
A task that is replaced, parked or failed sends its home a report with a share, which the home has the first bank date. The share keeps the job from ending or being cut until then.
A task could also catch the error, and call its goal unproved. So a run has its bank send such a report before it is told of a lost table.

| option | |
|---|---|
| Open the understudy before the import | It mends a rewind, but not a `resume`, whose job would then be seen, and fail, while its tables are copied. |
| Send the task home before it is replaced | Every job with `on_failure` would wait for its home, and its replacements would gather on the home's workers. |
| Strand the job when its count of replaced tasks rises | A backup could be cut in between, and the home may still not know of the write-off. |

**Cost.** One small report for each task that is replaced or parked, and one commit for each read of a table that was written off. While the first bank is down, a protected job whose task has failed runs on, but it could have had no verdict anyway.

**Tests.** The stories `a_write_off_during_an_import_counts…`, `a_task_that_is_given_up_after_a_write_off…` and `a_task_is_replaced_while_its_home_is_out_of_reach…`, and `a_task_that_catches_the_error_for_a_lost_table…`.
