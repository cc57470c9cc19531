# A lookup by name shipped a script's passwords

**What happened.** A task that called `globals()[name]()` took along each variable of the main block that any function named.

**What found it.** The model that mended such lookups.

**The cause.** Any function might be the one that is looked up.

**The fix.** A function brings variables with texts along only if the job's arguments, code or variables have the start of its name, or an end such as `_rule`. Numbers travel as before.

**The cost.** If the name comes only from a file or a table, a task that needs such a text fails and names the variable.

**Regression tests.** `test_a_password_does_not_travel`.
