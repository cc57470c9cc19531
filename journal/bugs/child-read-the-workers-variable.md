# A task's child program read the worker's variable

**What happened.** A main block set `DEPTH=9` for a solver. No task named it, so it stayed behind, and the solver used its default.

**What found it.** A model that tested the Python client.

**The cause.** Any value may be a secret, so only variables that a task names travelled, and nothing shows what a child reads.

**The fix.** A variable that the user's code sets by name travels if it is no secret: a number below 1000, or a text that a shipped file has anyway. Python's plans have format 7.

**The cost.** Another value of such a variable makes a repeated `submit` another job, since a child may read it.

**A child's read of what may be a secret** now [fails the job](../known-packages.md#the-environment). To send it shows a password to every client. To refuse stops each script that has both `load_dotenv()` and a solver. We tried to refuse only a command whose scripts spell such a read. That stopped `wc -l solve.sh`, and a script that loads the file itself, and was undone.

**Regression tests.** `test_a_changed_variable_travels_or_fails_the_job`.
