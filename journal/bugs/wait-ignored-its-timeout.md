# Python's `job.wait(1)` blocked while the first bank was away

**Found by** a review of f82361c.

**What happened.** It returned only when the bank was back.

**The cause.** Before and after the wait itself, it asked for the job's status, which waits out any outage.

**The fix.** The caller's thread keeps the time, and raises `TimeoutError` if there is no answer 2 s after the timeout.

**The test.** `test_a_wait_ends_in_time_while_the_bank_is_away`.

**What it cost.** Nothing.

**In Rust** `Job::wait_timeout` did the same, since it must give a status. After 2 s more it now gives the last one that the handle has had, whose counts may be old, or zero.
The test is `api::a_wait_ends_in_time_while_the_first_bank_is_away`.
