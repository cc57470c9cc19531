# A lookup by name hid a package

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A task called `getattr(tactics, name)`, or unpickled its problem from a table. The main block's z3 definition stayed behind without a refusal.

**Cause.** Only names that are written out led to the packages that a job uses.

**Fix.** Code that looks names up uses all that the modules which it holds import, and code that unpickles uses all that any text imports. To count every import for every job would refuse each driver whose main block uses `click` or `requests`.

The guess at a job's packages before its clean import is now every import too, and the shortcut around the search for what the client has run is gone.

**Test.** The cases "a computed name" and "a pickle" in `test_other_imports.py`.
