# Waits piled up while the home of an outer scope was down, and failed their job

**Found by** a tester of the core.

**How it showed.** A line of tasks waited 5,000 times for one goal, whose task had 500 KB. While the home of a scope further out was paused, the job failed for "2 GiB for the unfinished shared goals".

**Cause.** A graph sets a wait aside, with its task, until its scope has been lifted, and that goes by the outer scope's home. Nothing slowed the job meanwhile, since the channel to that bank held only one item.

**Fix.** Once such steps take a sixteenth of the limit, the first bank throttles the jobs that have more than an equal part of that, and has the other banks do the same.

**Test.** `a_jobs_window_is_shut_while_its_waits_pile_up_for_an_outer_scope_that_is_not_lifted`, in the bank.

**Cost.** One more message between banks, and new fields in snapshots. Such a job, which could not have ended anyway, starts no tasks until that bank is back. Runs that have begun go on, so those alone could still reach the limit, until [windows](../window.md) replaced this fix.
