# Each `results()` that was dropped kept a thread

**What happened.** 300 looks at a running job left 300 threads, each with a question open at the bank.

**What found it.** A model that tested the clients.

**The cause.** The thread noticed that its iterator had gone only at the job's next result.

**The fix.** It looks each second, and withdraws its question.

**Regression tests.** `test_results_that_are_dropped_keep_no_threads`.
