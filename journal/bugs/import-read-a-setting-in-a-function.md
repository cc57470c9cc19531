# An import gave z3 another definition, through a function

**Who found it.** A model that tested the check of a module's top, on real processes.

**What happened.** A main block set `settings.FACTOR` and then imported a module whose top called `define()`. The job had sat for unsat.

**Why.** A worker imports first and restores variables afterwards. Only the top's own statements were searched for changed variables, and by their bare names. So an unrelated module's `DEPTH` also refused a sound job.

**The fix.** The statements of a top that have a call are followed through the user's functions, by the walk that already finds what a client has run. A variable counts by its module, and also if it is new, or if its module is passed on whole. [The options](../what-imports-give.md) has the cost.

**Test.** Five cases of `test_a_task_agrees_with_its_client_or_is_refused` in `python/tests/test_other_imports.py`, from "a variable that a function of the import reads" on.
