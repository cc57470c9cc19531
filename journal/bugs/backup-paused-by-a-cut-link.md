# A cut between two banks kept a backup's job paused

**Found by** a model that tested suspend and resume, by reading.

**How it could show.** Two banks could not reach each other, but the job's home reached both. The job stood for as long as that lasted.

**Cause.** Each waited for the other's markers, and only the home gave a cut up for a bank that was away.

**Fix.** A bank that cannot reach another says so. The home lets the job go on, and tries again after 3 s. To fail the call would be wrong, since that bank may only be the first to notice an outage.

**Cost.** A pause of one round trip every 3 s while the link is down, and a new message.

**Test.** `no_job_stands_for_a_cut_between_two_other_banks`.
