# A registration for the user's class stayed behind

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A cell gave sympy a converter for its class, and a main block called `copyreg.pickle`. Tasks had 0.3 for 3/10.

**Cause.** The comparison of a known package skipped each key that is a class from elsewhere.

**Fix.** The user's classes count as keys, by their names. Those of unknown packages are still skipped, since only the client may have imported them.

**Test.** The case "a registration" in `test_other_imports.py`.
