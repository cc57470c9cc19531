# Runs counted in a copy that had been deleted

**What happened.** Two machines had one `TMPDIR` on NFS, and one removed the other's copy as left over. Or somebody emptied a cache folder. `glob` found nothing, and the job was `done` with 0 of 10 problems.

**What found it.** A model that tested the system against its surroundings. A model that tested the clients found the second case.

**The cause.** NFS keeps a lock on a folder to its own machine. And a worker looked for its files only after a run had erred.

**The fix.** A prover's folder has its machine in its name, and another machine removes it only after a day without a touch. Each folder of a Python program is watched for deletions. One voids the runs, uncharged, and the copy is made anew.

**Cost.** A watch for each folder.

**Later.** Provers got [the same copy and watch](../one-watch-for-a-copy.md), on each machine's own disk.

**Regression tests.** `test_no_run_counts_in_a_copy_that_has_been_emptied`.
