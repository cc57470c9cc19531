# A client that was cut off kept all others from a rewind

**Found by** a model that tested the operator's tools under network cuts.

**How it showed.** A client lost the first bank in the middle of a rewind, but still reached the job's home. A second client that reached everything did not get its turn in 70 s.

**Cause.** A load's pages go by way of the client's own bank, and its reminders go straight to the home. So the load looked alive while it could not advance. It is [the mistake of cuts](cut-off-client-kept-its-cut.md) once more, and `resume` had it too.

**Fix.** A client that does not hear its own bank reminds the home only every 30 s. Another call may replace a load after 10 s of silence, and the home gives one up after 60 s, so this lies between the two.
To stop the reminders altogether was the obvious cure, and would have brought back [the resume that failed in an outage](outage-failed-a-live-resume.md).

**Cost.** During such an outage, a second `resume` of the same job makes the first fail.

**What is left.** In the tester's scene the job now goes back 43 s after the cut, in each of three runs, where a killed client costs about 12 s. We have not found what the rest is spent on.

**Test.** `a_call_that_has_lost_its_own_bank_leaves_its_job_to_another` in `end_to_end/hard_suspends.rs`.
