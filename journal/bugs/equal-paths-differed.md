# Paths that were equal in the client differed in the job

**What happened.** `path in SOLVED` was false in a job, and true in its script.

**What found it.** A model that tested the fixes to shipping.

**The cause.** A changed variable's path was led into the copy only if that same variable had it at the import.

**The fix.** It is decided once for each path, over all variables. A path in the job's arguments stays the client's in each changed variable. That left [a second bug](two-paths-did-not-match.md).

**Regression tests.** `test_a_task_agrees_with_its_script`.
