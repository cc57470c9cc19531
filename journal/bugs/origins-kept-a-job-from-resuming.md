# Origins kept a suspended job from resuming

**Found by** a model that checked a record of clients' requests.

**How it showed.** A job had 7,200 results of 500 references each, which is 94% of its limit. `suspend` ended it, and every `resume` failed at that limit.

**Cause.** [Our own fix for tables' ids](../table-ids.md) appends 8 bytes for each reference at a resume. We had left them out of a payload's limit and a scope's, and missed the job's.

**Fix.** Each of those limits counts only the user's value, at the bank and in a run.

**Cost.** Such results take up to a quarter more memory than they count for.

**Test.** `a_result_counts_for_no_more_after_a_resume`.
