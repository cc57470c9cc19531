# The simulator excused any late run on a loan, once any fault had happened

**Found by** a review of f82361c.

**Fix.** A run after `done` is now excused only if something was lost during its own job: an identity, a bank, a loan, or an unsaved table for which a task was requeued.

**What that showed.** A first try, without the last of these, flagged a few seeds in 10,000. In the one that we traced again, a table's putter had let it go unsaved, the task that named it was requeued,
and a late datagram still started its child. That is an orphan as [the documents](../../docs/loans.md#when-something-is-lost) have it. Other seeds had a claim that a bank placed elsewhere since its borrower was out of reach:
`status` did not count those as taken back, and now does. With both, 19,000 seeds of four modes passed. No bug in the system's answers came of it.

**The excuse for a requeued task has gone since.** The first try had flagged 7 of 10,800 seeds, and that excuse covered any job that had requeued anything. The seed that we traced had a real cause: a worker that gives up a hold drops
the loans that were made from it, and counted none as taken back. Nor did one that dropped a claim because its next commit was full. Both now count, and the simulator excuses a late run only after a loss that `status` shows.

With [loans within a bank](../local-loans.md) and [no nested unsaved tables](../flat-unsaved-tables.md), the strict rule flagged none of seeds 0 to 10,800 even before that fix. Seeds lend less than they did, so that alone proves little, and the seven cannot be replayed on this code.
So `the_loans_of_a_hold_that_is_given_up_count_as_taken_back` stages the case, and fails without the fix.

The count still missed one kind, which `--dice` found in one seed of some thousands: a run that descends from the hold on the holder itself. It is abandoned and never counts, but may end after the verdict. It is counted too now.
