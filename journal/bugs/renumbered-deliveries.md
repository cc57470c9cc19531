# A bank that was rolled back could count a task as finished that nobody had run

**What happened.** Beyond the failure model, where P7 still forbids a wrong `done`. A bank delivered a task, and its only disk was then
rolled back by 7 ms. Before that worker came back, the bank gave the same delivery number to another task. The worker's hello showed
counts that the bank had reached again, so it was let in. It reported that number finished, and the job was `done` without the second task.

**What found it.** Seed 362594 of the simulator, at 8ab7244: the only failure among seeds 200,000 to 369,999.

**The fix.** After a roll call the bank notes how many tasks it had delivered to each worker. A worker that first comes back with more
than that halts it, whatever the count is by then.

**What remains.** The check takes the count from the worker's first hello. One that was written before the lost delivery arrived would pass.

**Regression test.** `a_bank_that_numbered_two_deliveries_alike_halts_when_their_worker_returns` in `sim/tests/stories.rs`.
