# A job that was half resumed claimed lemmas that it lacked

**Found by** the simulator, `--owners --seed 294`. A job was resumed after its deadline, and failed before its second page. Its status said that two goals had finished, and it had no lemma.

**Cause.** The count came with the first page, and the lemmas later. A cancel during a resume could always have shown it.

**Fix.** A resumed job counts each finished goal as its lemma arrives.

**Test.** `a_job_that_is_not_whole_counts_no_finished_goal_whose_lemma_it_lacks`.
