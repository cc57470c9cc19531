# A changed folder misled the next task

**Found** by a model that ran real searches as a user would.

**How it showed.** Tasks went to a temporary folder to run a solver. The job was `done` with 4 of 12 problems.

**Cause.** A process entered the job's folder once, so the next task's relative paths found nothing.

**Fix.** Each task starts where the process was after its imports and set-up, also under `--python`. It costs one `fchdir`.

**Test.** `test_a_task_starts_in_the_jobs_folder_wherever_the_last_has_gone`.
