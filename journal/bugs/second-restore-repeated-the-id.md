# A second restore under one name gave a client another job's verdict

**Found by** the author of `restore`, by reasoning.

**How it showed.** A backup was restored twice under one `--name`. An `allback wait first` that had outlived the first restore printed the verdict of the job `second`.

**Cause.** The cluster's new id was made of the old one and the name alone.

**Fix.** That id is now provisional, and the first bank [completes it at random](../restoring.md). The ids of new tables differ too.

**Cost.** After a restore, no bank takes callers until it has reached the first. Restore all folders with one release.

**Test.** `a_second_restore_under_one_name_shuts_out_what_outlived_the_first`.
