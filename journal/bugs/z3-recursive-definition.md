# A recursive definition of z3 stays behind

**Found by** a model that tested the Python client. **It is open,** and no fix was tried.

**How it shows.** After `RecAddDefinition` in a main block, a task gets `sat` for `unsat`.

**Cause.** The definition is state in compiled code, and the function's `sexpr()` is the same without it.

**Test.** `known/programs/z3_recursive_definition.sh`.
