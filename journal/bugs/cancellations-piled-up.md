# Cancellations piled up for a bank that was down

**Found by** our own earlier notes, which a review of f82361c took up.

**How it showed.** By reading, and then in a story. Each cancelled scope left some 15 bytes in the outbox for a bank that was down. A search that cancels 100,000 a second would fill its bank's memory in hours.

**Cause.** Every bank is told when an account is cancelled, and again when it has closed. Nothing throttles that lane.

**Fix.** While a bank is outside the [circle](../circles.md), to which no batch is sent anyway, the home only notes which of its cancelled scopes that bank lacks, and strikes out those that close. It sends the rest when the bank is back,
or when the home itself is to retire. So what waits is never more than what is being cancelled, now or when the bank went away.

A cancelled *job* is still told at once. A bank that a job has outgrown cancels it unasked, and a first version of this fix left it remembering that for ever.

**Tests.** `cancellations_do_not_pile_up_for_a_bank_that_is_away` and `a_bank_that_is_away_hears_the_end_of_a_job_that_it_cancelled_itself`, in `two_bank_stories.rs`. The simulator's `--outages` checks that every cancellation arrives and is forgotten.

**Cost.** One more field in snapshots.

**What remains.** Each job that ends early, or has unique tasks, still leaves some tens of bytes for a bank that is down.
That breaks no promise, so it is not listed as a bug. It is two or four items with little but the job's id, whatever the job does, and they go when the bank is back or written off. A million such jobs in
one outage leave some 30 MB, which is far less than the first bank keeps for them until they are deleted. No job waits for those items meanwhile, or is throttled or failed for them. The figures are by reading.
