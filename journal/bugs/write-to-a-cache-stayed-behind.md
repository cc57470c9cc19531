# A write to a package's cache stayed behind

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A main block said `sympy.factor_cache[n] = p`, and a task found one factor for two.

**Cause.** No name with "cache" in it is compared with a clean import, since any use fills those.

**Fix.** An assignment that the client may have run counts as a change if it starts at a known package and has that word. A call such as `update` is still missed.

**Test.** The case "a cache" in `test_other_imports.py`.
