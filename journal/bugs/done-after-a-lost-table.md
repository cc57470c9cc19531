# A protected job was `done` though a task had met a lost table

**Found by** a model that tested [the fix for kept tables](kept-table-rewound-for-ever.md) on real processes.

**How it showed.** A first task kept a table in `cx.kept`, whose disks were lost and written off. The job went back once, a task caught the error for that table, and the job was `done` with "no proof".

**Cause.** The rerun passed the lost table on without a question, in one of two ways:

- It had kept a container. `cx.references` never looked at that table's doubt, and the handles that it gives have none.
- A run that had been abandoned at the rewind used the table late. A run ends the doubt of the tables that its task came with, for its whole worker.

The job's home then heard that a run had met a lost table, and treated that like a task's failure: a reason to go back only if something has been written off since the last rewind. Otherwise it did nothing, and the same for a job without a backup.

**Fix.** Such a report is proof of a loss, and now says so (`Doubt::Met`). A protected job that cannot go back for it fails with the reason, however the table got there.
To go back once more would be no cure, since nothing shows that the next stretch would differ.
Both ways are closed too, so these jobs go back once and are right: `cx.references` asks about a kept container, and an abandoned run outside an escrow ends no doubt.

**Cost.** A protected job fails even if the run that met the loss would not have counted. After a rewind, `cx.references` asks one question for each kept container.

**What is left.** A lost table still passes unasked if it is inside a kept one that has copies, or if a task of another job or a run in an escrow came with it. The job then goes back until that table is written off, and fails after that.
The cure is to keep "may be lost" apart from "may be unsaved", to have only the table's home end it, and to hand it on to the tables inside.

**Tests.** The stories `a_job_fails_if_a_run_meets_a_table_that_was_written_off_before_it_went_back` and `a_run_that_has_met_a_lost_table_fails_a_job_without_a_backup…`,
and `…has_kept_a_lost_table_inside_another` and `a_run_from_before_a_rewind_does_not_vouch…` in `end_to_end/rewinds.rs`.
