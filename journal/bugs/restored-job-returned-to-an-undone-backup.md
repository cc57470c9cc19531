# A restored job went back to a backup that the restore had undone

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A cluster was restored to undo a mistaken `retry --program`. The disks with its tables started later than `--rewind-after`, so its protected job went back to the copy at its place. That had been made after the cluster's backup, and the job was `done` with the mistaken program's answer.

**Cause.** A job takes any copy of its era, and a restore keeps the era. In bb87b84a a new program began a new era, which hid this for programs, though not for other mistakes, such as a bad build of the workers.

**Fix.** A job counts its cuts under each id that its cluster has had, and each copy has that id and its number. A copy from under an earlier id is taken only if the job has counted it.

| option | |
|---|---|
| Stamp each program, and give the job's own to the backup | The backup already has results of the mistaken one. |
| Refuse only a copy with a program or a retry that the job never had | Our first plan. It keeps a way back in more cases, but a restore undoes mistakes of any kind, and the home sees only two. |
| A new era at a restore | It would also refuse the copy that was the latest at the cluster's backup, which is sound. |
| Compare ages or clocks | An age goes back with each rewind, and clocks differ between banks. |
| **Count the cuts** | Chosen. Under the present id any number will do, since a stand-in may not have heard of the last. |

**Cost.** A restored job has no way back until its first new backup, unless its place is as old as the cluster's. It waits for its tables meanwhile, and `status` says why. Copies and jobs have a new field with a default. A copy that bb87b84a wrote has no number, and is taken as before.

**Test.** The story `a_restored_job_goes_back_to_no_backup_that_the_restore_has_undone`.
