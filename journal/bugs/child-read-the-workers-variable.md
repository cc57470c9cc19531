# A task's child program read the worker's variable

**What happened.** A main block set `DEPTH=9` for a solver. No task named it, so it stayed behind, and the solver used its default.

**What found it.** A model that tested the Python client.

**The cause.** Any value may be a secret, so only variables that a task names travelled, and nothing shows what a child reads.

**The fix.** A variable that the user's code sets by name travels if it is no secret: a number below 1000, or a text that a shipped file has anyway. For the others, a task fails if it starts a shipped script that spells a read of one. Python's plans have format 7.

**The cost.** A job whose client has changed any variable runs under an audit hook, which slows `id`.

**What remains.** A compiled or installed program's read of what may be a secret: `known/programs/childs_own_variable.sh`. To send it shows a password to every client. To refuse stops each script that has both `load_dotenv()` and a solver.

**Regression tests.** `test_only_a_task_that_depends_on_a_changed_variable_fails`.
