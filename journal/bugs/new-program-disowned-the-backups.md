# A new program left a protected job with no way back

**Found by** a model that tested backups, `suspend` and `resume` on real processes.

**How it showed.** A job that had lost tables said "cannot go back to a backup" without end, after a `retry --program` during a rewind's import, or after an unchanged Python script repeated its `resume(program=…)`.
And a repeated `resume --program` was refused for a stranded job, so that nobody took it back.

**The cause.** A new program began a new era, in which only a later backup counted, and none can be made without the lost tables. To limit that, `retry` was refused during a rewind, though only once the import was over.

**The fix.** The job [goes back to any of its backups, with its latest program](../what-outlasts-a-rewind.md), and takes a `retry` at any time.

**Tests.** The story `a_job_goes_back_with_its_latest_program_whenever_that_came`, and Python's `test_a_program_that_comes_after_a_loss…`.
