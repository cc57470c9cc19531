# A job's own backup had its repeat refused

**Found** by a model that ran real searches as a user would.

**How it showed.** `submit --program . --back-up-to backup` was killed and repeated, and was told that another job had that name.

**Cause.** The backup and `nohup.out` lay in the folder, and so were part of the program.

**Fix.** Both stay behind. A backup is known by the names in its `claims` or `manifests`. The error still does not say which file differs, since a bank has only the digest.

**Test.** `a_jobs_own_backups_and_output_do_not_travel`.
