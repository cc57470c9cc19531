# A claim that lapsed was counted nowhere

**Found by** the simulator, with `--outages --seed 9105049`, and again with 9121555, 9125484 and the plain seed 9133442, at 526fa875. All four pass there with this fix alone.

**How it showed.** "P1: task 696 ran after job 0.453 was done". The job's counts were exact.

**Cause.** A borrower's bank was paused for 12 s, so the task that it had claimed came too late. The borrower had dropped its run, which went on as an [orphan](../../docs/loans.md#when-something-is-lost), and the task ran anew elsewhere.
That is as designed. But no count showed the loss, so neither `status` nor the simulator, which excuses an orphan only if one does, could tell why a task ran twice.

**Fix.** A claim that lapses counts among the loans taken back. The simulator's rule is unchanged. The orphan still runs on until it sees that it is cancelled.

**Test.** `a_claim_that_lapses_counts_as_a_loan_taken_back`.

**Cost.** None.
