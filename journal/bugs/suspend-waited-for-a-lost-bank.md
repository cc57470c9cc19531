# `suspend` waited for a bank that was lost after it had given its part

**Found by** a model that tested [the fix that binds banks to a whole copy](reported-part-waited-for-its-home.md), which brought it in. It killed a bank that was not the job's home while `suspend` wrote the tables.

**How it showed.** The copy became whole, but `suspend` waited for as long as the bank was down, and the job stood at every bank meanwhile. After a write-off the job was `failed`. That was so in 4 of 4 runs, two of them with a write-off. Before that fix it was `suspended` at once.

**Cause.** `bind` needs `Bound` from every bank, and each repeated `End` renews the lease. So the home neither ends the job nor lets it go on. That fix had foreseen only the failure after a write-off.

**Proposed cure.** Let go after `LEASE`, so that the job goes on, and tell the user that the copy can be resumed. Or end the job as `suspended` if the write-off comes while the cut is whole.

**It is open.** [A script](../../known/operator/suspend_waits_for_a_lost_bank.py) shows it.
