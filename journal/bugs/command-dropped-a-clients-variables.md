# `resume --program` dropped a client's variables

**What happened.** A Python client's job was given the same file by the command. It was `done` with "no proof", since its axioms were as a clean import leaves them.

**What found it.** A model that tested the operator's tools.

**The cause.** The command ships no variables, and a task moved to any program that had its type.

**The fix.** Such a task stays in its own program, like any other that does not fit. The job's log says so, and so does each of its errors. To fail it would lose the work of a job that does not park.

**Regression tests.** `test_a_clients_task_does_not_move_to_a_program_without_its_variables`.
