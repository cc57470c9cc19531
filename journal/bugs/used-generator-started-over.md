# A used generator started over

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A top seeded `random`, and the main block drew a training set. A task's test set was the same 100 numbers.

**Cause.** Only seeds since the imports were looked for, and no draws.

**Fix.** If the client's generator differs from the clean import's, the plan has that one's digest. A worker whose own import comes to the same state knows that it was seeded, and fails a task that draws before its own seed. That needs no second import.

**Test.** The cases "a generator that has been used" and "a generator that has not" in `test_other_imports.py`.
