# A recursive definition of z3 stays behind

**Found by** a model that tested the Python client.

**How it shows.** After `RecAddDefinition` in a main block, a task gets `sat` for `unsat`.

**Cause.** The definition is state in compiled code, and the function's `sexpr()` is the same without it.

**The fix.** `submit` [refuses](../known-packages.md).

**Test.** `test_a_package_that_may_have_been_changed_is_refused`.
