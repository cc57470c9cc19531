# A bank that was rolled back could count a task as finished that nobody had run

**What happened.** Beyond the failure model, where P7 still forbids a wrong `done`. A bank delivered a task, and its only disk was then
rolled back by 7 ms. Before that worker came back, the bank gave the same delivery number to another task. The worker's hello showed
counts that the bank had reached again, so it was let in. It reported that number finished, and the job was `done` without the second task.

**What found it.** Seed 362594 of the simulator, at 8ab7244: the only failure among seeds 200,000 to 369,999.

**The fix.** After a roll call the bank notes how many tasks it had delivered to each worker, and sends it no later ones until it has
committed. A hello that shows more halts the bank, whatever the count is by then.

**The first fix trusted the worker's first hello.** But that may have been written before the lost delivery arrived, and would then have
excused the next. Only a commit shows that the worker has left its old link. We found this by reading; no seed has shown it.

**Regression tests.** `a_stale_hello_does_not_excuse_the_next` in `bank/fence.rs`, and
 `a_bank_that_numbered_two_deliveries_alike_halts_when_their_worker_returns` in `sim/tests/stories.rs`.
