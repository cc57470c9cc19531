# A suspend started over for ever

**Found by** a model that tested suspending and resuming.

**How it showed.** Over a link of 2.3 MB/s it said `starting over` every 22 s, and paused the job each time.

**Cause.** Each renewal waited for the answer to the last, and that waited behind eight pages, for longer than the lease.

**Fix.** Renewals do not wait for answers, pages are asked for one by one while they are slow, and a call fails after eight cuts.

**Test.** `a_job_is_suspended_over_a_slow_link`.

**Cost.** The first few pages are not yet read eight at a time.
