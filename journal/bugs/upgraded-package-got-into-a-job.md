# An upgrade of an installed package got into a job

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** A job gave 6, where each version alone gives 7: the new decoder had read the old encoding.

**Why.** The package's digest kept no texts, so nothing saw that a late import read other ones.

**The fix.** The digest keeps them. A file that differs as it is imported fails the run. The worker's next process has another version, so the worker stops, and the job waits for one with the old package. Unchanged files cost nothing after their import. A program that a task starts is not covered.

**Test.** `test_an_upgrade_of_an_installed_package_does_not_get_into_a_job` in `python/tests/test_long_lived_workers.py`.
