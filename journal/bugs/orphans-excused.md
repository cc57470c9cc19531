# The simulator excused any late run on a loan, once any fault had happened

**Found by** a review of f82361c.

**Fix.** A run after `done` is now excused only if something was lost during its own job: an identity, a bank, a loan, or an unsaved table for which a task was requeued.

**What that showed.** A first try, without the last of these, flagged a few seeds in 10,000. In the one that we traced again, a table's putter had let it go unsaved, the task that named it was requeued,
and a late datagram still started its child. That is an orphan as [the documents](../../docs/loans.md#when-something-is-lost) have it. Other seeds had a claim that a bank placed elsewhere since its borrower was out of reach:
`status` did not count those as taken back, and now does. With both, 19,000 seeds of four modes passed. No bug in the system's answers came of it.
