# An interrupted suspend went on

**Found by** a model that tested suspending and resuming.

**How it showed.** After Ctrl-C in a Python process that lived on, the job stayed paused, and later ended as `suspended`.

**Cause.** The thread of an interrupted call carries on.

**Fix.** That of a suspend or a backup lets go of the job once its caller has gone.

**Test.** `a_suspend_that_is_no_longer_wanted_lets_its_job_go_on`, and `test_suspending.py`.

**Cost.** None.
