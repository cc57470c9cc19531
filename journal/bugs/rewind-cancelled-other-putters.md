# A rewind cancelled a run of another job

**Found by** a model that tested [the fix for kept tables](kept-table-rewound-for-ever.md) on real processes. No release had it.

**How it showed.** A task put a large table, worked on while another job went back, and then emitted the table. It got `Cancelled`, and ran again from its start.

**Cause.** A rewind makes every table doubtful again. The run still had the record of that table's save, and took "ended, and still doubtful" for a save that was given up.

**Fix.** A save that has ended well is passed over, so the table's home is asked, as for a kept table. That costs one question.

**Test.** `a_rewind_does_not_cancel_a_run_of_another_job_that_has_put_a_table` in `end_to_end/rewinds.rs`.
