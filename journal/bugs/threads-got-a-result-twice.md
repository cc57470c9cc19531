# Threads that shared `job.results()` got a result twice

**What happened.** With `ship=False`, four threads read 248 results of 200.

**What found it.** A model that tested the Python client.

**The cause.** A result is held while it is checked, so that Ctrl-C loses none. Other threads took it from there.

**The fix.** A lock.

**Regression tests.** `test_threads_that_share_results_get_each_once`.
