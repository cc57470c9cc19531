# A solver lacked the flags that the client had added

**Who found it.** A model that tested the clients, by reading the check of the environment.

**What happened.** A module's top appended to a variable, and the main block did too. The job was done without the second part.

**Why.** Any variable passed that the worker's import had extended, since `PATH` differs between machines.

**The fix.** A digest of what the client has added travels too, and the worker's import must have added the same. That also lets a worker pass that had no such variable before.
The same tester saw `SAT_NUM_THREADS` pass as a library's own. Only those of known libraries are exempt now.

**Test.** "a list that the client extends too", of `test_a_task_agrees_with_its_client_or_is_refused` in `python/tests/test_other_imports.py`.
