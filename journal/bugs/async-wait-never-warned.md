# `wait_async` warned of nothing

**Who found it.** A model that used the runtime as a service.

**What happened.** A job waited for a pool that no worker had. `wait` said so after 5 s, and `wait_async` never.

**Why.** Each `wait` had a thread that looked, which thousands of waits on one loop cannot have.

**The fix.** All waits of one thread and client share that thread. It asks for the status once in 5 s, and then about 20 jobs at most.

**Test.** `test_an_async_wait_tells_of_a_task_that_no_worker_has` in `python/tests/test_right_code.py`.
