# A protected job was `done` with a table that nobody could read

**Found by** a model that tested backups, `suspend` and `resume` on real processes, and by models that read the code.

**How it showed.** `wait --back-up-to` gave 0, after which the guide says to delete the place, and `get` waited for good. There were four ways:

| | why |
|---|---|
| Another result was an object with a clean-up | The search for tables was the first half of a backup, and refused that. The client took the refusal for success, for a page of 10,000 tables. |
| The disks went, and then came `retry --program` | That cleared `has_backup`, and only a job with a backup was looked at. |
| A table was lost before the first backup | The same. |
| Every copy was damaged | A worker only said that it had the file. |

**The cause** of all four: success was whatever was not a known failure. The home likewise answered "no such job" with the empty page that means "no more tables".

**The fix.** Every protected job whose results have tables waits for its confirmation. The client can send that only with a `Found`, which the store alone makes, once a worker has read a saved copy of each table to its end.
A worker that finds damage tells the table's home, so the table is missed like any other and the job goes back. A job without a backup waits for the table, as any reader would, since its disks may come back. It fails if the table is written off.

**Cost.** The verdict of a protected job waits until its results' tables have been read once, by workers from their own disks. No bytes cross the network. A search that is repeated does not read a copy again, and a worker reads for at most eight questions at once.

**Tests.** `a_result_that_no_backup_could_have_spares…`, `a_job_is_not_done_with_a_result_whose_every_copy_is_damaged`, `a_job_that_has_lost_a_table_before_its_first_backup…` and the story `a_job_without_a_backup_is_not_done…`.
The simulator had missed it since its clients confirmed on a whim, and only with a backup. They now list the tables, and the checker demands that each table of a protected job that is `done` was among those.
The outside check had missed it since its protected jobs always had a backup, and no object. Its scenario `keepsakes` has both kinds, and empties every disk. With the fixes taken out, all four of its jobs were `done` with a table that could not be read.
