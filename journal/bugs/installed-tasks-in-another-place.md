# Installed tasks failed if the client's environment lay elsewhere

**Who found it.** A model that tested the comparison of installed packages with `ship=False`.

**What happened.** A package had `DATA = Path(__file__).parent`. Every job failed, and was told to restart its workers.

**Why.** Its variables were compared with their absolute paths.

**The fix.** They are digested without the folder that has the package. The error also names `__stays_behind__`.

**Test.** `test_an_installed_package_may_lie_elsewhere_for_a_client` in `python/tests/test_long_lived_workers.py`.
