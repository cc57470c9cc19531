# A resumed job ran before its place had a backup

**Found by** a model that tested backups and `resume` on real processes.

**How it showed.** After `resume --name --back-up-to`, the job ran and claimed a backup while that place was empty. An early loss had it wait for good.

**Cause.** The home took the copy that was resumed for the first backup. But a rewind reads only the place for backups, which may be another.

**Fix.** The client looks whether that place has this very copy, and tells the home. If not, the job has no backup, and keeps its embargo until it has one, as a new job does. To compare the two addresses would not do: one place may have two, and the other may hold an older copy of the job, which is of another era.

**Cost.** Such a job starts later by the time of one backup, and by at most a minute.

**Test.** The story `a_job_that_is_resumed_with_another_place_for_backups_starts_only_once_that_has_one`.
