# A job whose `resume` was killed waited for ever

**Found by** the model that listed the known bugs, in the manual.

**How it showed.** The job had no verdict until somebody repeated the command or cancelled it, and its bank could not retire. A stale request to begin could make such a job too.

**Cause.** A load holds a share of its job until its client says that no more comes, and nothing noticed that the client was gone.

**Fix.** After a minute of silence the job fails, and says that `resume` should be repeated. A client that waits for a slow place says every 2 s that it is still there.

**Cost.** A client that is cut off for over a minute has to begin anew.

**Test.** `a_job_whose_resume_has_fallen_silent_fails_and_can_be_resumed_anew`.
