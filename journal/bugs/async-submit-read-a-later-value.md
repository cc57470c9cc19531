# The fifth coroutine's job had the sixth one's variables

**Who found it.** A model that tested the clients, with a sweep over depths.

**What happened.** Each coroutine set `DEPTH` and awaited `submit_async`. That was right for four, and wrong for five. An unused helper with z3 in it also had the job refused.

**Why.** The call waited for one of four threads before it read the variables. And the event loop on the stack was taken for a test runner, which may have called anything.

**The fix.** It reads them before its first wait, and a try after a fence puts that same program again. So each call that waits holds its program in memory. The loop's frames are passed over. Arguments with tables in a set still wait for the cluster first.

**Test.** `test_each_coroutine_submits_the_variables_that_it_has_set` in `python/tests/test_other_imports.py`.
