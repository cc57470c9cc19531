# Another thread gathered the job

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** After `submit_async` a task had 28 digits for 50, and a test's definitions for z3 were not refused. Ten such calls at once crashed the client inside z3.

**Cause.** One of four threads read the client's state. It had its own context and thread-locals, its stack showed no test, and z3 must not be called by two threads.

**Fix.** The caller's thread reads the state, under one lock for the process. Only what needs the cluster or the files of a `Program` goes to another. The loop waits meanwhile, which at the first `submit` includes a clean import. It reads only once a thread is free, so a burst of calls neither holds up the loop at a stretch nor keeps all its programs in memory.
A thread with none of the user's code on its stack is now treated like a test runner.

**Test.** `test_the_settings_of_the_callers_thread_travel` and `test_jobs_are_gathered_one_at_a_time_and_on_their_callers_threads`.
