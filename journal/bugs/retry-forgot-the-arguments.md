# A new program lacked what its job's arguments needed

**What happened.** After `job.retry(first)`, a method of an argument ran with z3's default parameters and the worker's environment.

**What found it.** A model that tested shipped programs.

**The cause.** What travels goes by the code that a job can reach, and `retry` does not have the job's arguments.

**The fix.** For a running job, each of the user's classes and functions counts as reached, but for functions that are only ever called.

**The cost.** More of the main block's variables travel at `retry` than at `submit`.

**Regression tests.** `test_a_new_program_has_what_the_jobs_arguments_need`.
