# `run` left its job after a fence

**What happened.** The client was cut off as it submitted. `run` raised `Fenced`, and the job went on under a random name.

**What found it.** A model that tested the clients.

**The cause.** A submission that had raised was taken to have started nothing.

**The fix.** Such a job is looked up by its name and discarded.

**Regression tests.** `test_a_run_whose_submission_raises_leaves_no_job`.
