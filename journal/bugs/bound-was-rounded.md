# Python rounded a `Fraction` that was offered to a bound

**Found by** a model that tested the Python API.

**Showed as** `done` with the second best result: the search pruned by a value that nobody had offered.

**Cause.** Whatever is no integer went through `__float__`.

**Fix.** A value is refused unless it equals that float. It costs a comparison, and a program that offers thirds must round them itself.

**Test.** `python/tests/test_exact_bounds.py`.
