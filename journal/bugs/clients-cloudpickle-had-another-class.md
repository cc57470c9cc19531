# What the client had cloudpickled was of another class in a task

**What happened.** `Term(1) in cloudpickle.loads(lemmas)` was true in the script, and false in its job.

**What found it.** A model that tested the Python client.

**The cause.** cloudpickle knows a script's class by a random number, which only the client had.

**The fix.** The plan has those numbers, and a job's process gives them to its classes.

**Regression tests.** `test_a_task_agrees_with_its_script`.
