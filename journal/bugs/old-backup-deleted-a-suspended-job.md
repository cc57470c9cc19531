# An old backup that had run elsewhere could delete a suspended job

**Found by** the model that listed the known bugs, in [the journal](../resuming.md#which-copy-may-replace-a-suspended-job).

**How it could show.** A job is backed up, runs on, and is suspended. The backup is resumed in another cluster, runs for longer, and is suspended there. A `resume` of that copy in the first cluster deletes the suspended job, with results that the copy lacks.

**Cause.** The home compared only ages, and a fork may be older than the trunk.

**Fix.** A job and its copies list the ages at which it was resumed, the last 16. A copy descends from a suspended job only if it has that job's last age in its list. If the list begins later, ages decide as before, but only if it is full or the job has no list itself. Either may then have been under an earlier release.
The first version let ages decide for any such list, also an empty one. A model that tested it resumed a job from an early backup, suspended it with a proof, and had a later backup delete that.
We had rejected a chain of ancestors as a new format that grows. A field with a default is neither, once "too long ago" may fall back on the old rule.

**Cost.** Up to 128 bytes for each job that was resumed.

**Test.** The story `an_older_backup_does_not_replace_a_suspended_job_however_long_it_has_run_since`.
