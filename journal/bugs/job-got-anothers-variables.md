# With `ship=False`, a job got a variable as another had left it

**Who found it.** A model that tested the clients of bb87b84a.

**What happened.** One job did `OPTIONS.update(depth=2)`. The next searched to depth 2, though its client had 9.

**Why.** A worker compared the client's variables with those of its import, and not with what they were by then.

**The fix.** A process passes to another job only if its variables are still as imported. [The options](../variables-between-jobs.md) has the cost.

**Test.** `test_a_job_never_gets_variables_as_another_has_changed_them` in `python/tests/test_long_lived_workers.py`.
