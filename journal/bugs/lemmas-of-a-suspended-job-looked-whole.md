# The lemmas of a suspended job looked whole

**How it showed.** `Job::lemmas` ended without a word if an operator had suspended the job, so a reader took those so far for all.

**Found by** a model that checked the record, by reading.

**Cause.** Only the stream of results had been taught to look at the verdict.

**Fix.** Both streams share that ending, and their last item is `Error::Suspended`.

**Test.** `a_job_moves_through_clusters_of_other_sizes_and_every_repeat_is_harmless`, in `end_to_end/suspending.rs`.

**Cost.** Python's `job.lemmas()` raises for a suspended job.
