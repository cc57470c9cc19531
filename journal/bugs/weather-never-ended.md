# `bench weather` did not say what it waited for, or never ended

**Found by** a model that read why its end-to-end test hung.

**How it showed.** A search that had lost a table was reported only as "no verdict after 60s". Two runs that had lost a bank had not ended after 12 minutes.

**Cause.** The job was cancelled before anybody asked why it stood still, and a call to a lost bank never returns.

**Fix.** The report lists what `status` says waits for an operator. The whole run has a deadline, at which the command fails with that list.

**Test.** `a_run_that_never_returns_is_abandoned_at_its_deadline`.

**Cost.** None.
