# With `ship=False`, an installed package's settings were ignored

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** The client set `prover.DEPTH = 9`, and the job said "no proof" at depth 3.

**Why.** Only the user's modules were compared, and an installed package was never the user's, even if it had the tasks.

**The fix.** Such a package is compared with a clean import and with the worker. The user's own modules are still digested without it, or the proofs of jobs from before an upgrade would no longer match. It costs a second listing of the variables, and about 50 bytes in each task for each of the package's loaded modules.

**Test.** `test_the_variables_of_an_installed_package_with_tasks_are_compared` in `python/tests/test_long_lived_workers.py`.
