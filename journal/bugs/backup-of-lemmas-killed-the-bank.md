# A backup panicked every replica, at every start

**Found by** a model that checked a record of clients' requests against the promises.

**Showed as** three replicas that crashed without end after `suspend --keep-running`. The entry was in the log, so all jobs and pins of the bank were out of reach.

**Cause.** A cut reads a job's lemmas over several entries, by a page's number and an offset. The cursor moved to the next page as it was *written*, and only if its page was closed by then. If an entry's budget ended with the last lemma, the cursor stood at the end of the open page. Another job's lemma could then close that page, which stirs nothing, and the next entry decoded past its end.

**Fix.** The cursor moves on as it is *read*. That also mends one that is already in a saved state. It costs nothing.

**The other cursors of a cut** were read for the same mistake. Results go by their number, seen keys by their value, and scopes, nodes, edges and held tasks by their ids, so it does not matter where those are kept. Queued tasks go by position, and rest on the rule that a change to a queue stirs its job.

**Test.** `a_cut_reads_on_although_another_job_has_had_its_page_closed` in `crates/bank/src/bank/lemmas.rs`.
