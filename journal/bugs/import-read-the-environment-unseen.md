# An import gave z3 what only the client's environment had

**Who found it.** A model that tested the check of a module's top. Another later found six more spellings, such as a call over two lines, and a `random.seed` that was not looked at.

**What happened.** `FACTOR = factor()` read the environment, and went into a definition. The variable was poison, but z3 already had the worker's default.

**Why.** A regular expression looked for `getenv("NAME")` in single lines of a top, and followed one assignment.

**The fix.** The expression is gone. The clean import notes which variables the user's code reads, and a worker fails the job if a variable of a module differs that such a statement names. See [the options](../what-imports-give.md).

**Test.** The three cases "the environment, ..." of `test_a_task_agrees_with_its_client_or_is_refused` in `python/tests/test_other_imports.py`.
