# Another bank's outage failed a resume that was alive

**Found by** a model that tested [the fix for killed resumes](killed-resume-waited-for-ever.md). The client's bank was paused for 68 s, and the job failed as "cut short".

**Cause.** The client reminded the job's home only while it read the place. But a page that names tables waits for the client's own bank.

**Fix.** It reminds the home for as long as its load lives, whatever it waits for.

**Cost.** A request every 2 s.

**Test.** `a_resume_outlasts_a_long_outage_of_its_clients_bank`.
