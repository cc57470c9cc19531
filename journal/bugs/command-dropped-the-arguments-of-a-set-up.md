# The command dropped the arguments of a set-up

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A job of `Program("prover.py", depth=9)` was mended by `retry --program`, and was `done` with no proof within depth 3.

**Cause.** A worker kept a task in its old program if the new one lacked the client's variables, but did not ask about arguments.

**Fix.** It asks about both, and the task's error says so. A `Program` without arguments ships an empty file for them, so that it can still ask for the defaults.
To inherit the arguments would be kinder. But one process serves all tasks of a program, and those may come from several earlier programs with different arguments.

**Test.** `test_the_command_does_not_mend_a_job_whose_set_up_has_arguments`.
