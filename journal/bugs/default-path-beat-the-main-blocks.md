# A default path beat the main block's

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A top gave `TPTP` a default, and the main block set another. The solver got the default.

**Cause.** Any value with a slash passed if an import had set it, since a path into the copy differs from the client's.

**Fix.** It is compared without the copy's prefix. Only a value that extends the worker's own still passes, as `PATH` does.

**Test.** The cases "a default path" and "a path into the project" in `test_other_imports.py`.
