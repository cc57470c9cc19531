# A script that ran again was refused its own job, if an argument was a set

**What happened.** A bank compares first tasks by their bytes. A pickle has a set in its order of iteration, which for strings differs in each process.

**What found it.** A tester of the clients.

**The fix.** A first task's sets are pickled in the order of their members' own pickles.

**What is left.** A Rust first task with a `HashMap` or a `HashSet`, a subclass of `set`, a set among a notebook's definitions, and sets whose members refer to each other or take over 2 million steps to order.

**Regression test.** `test_a_script_that_runs_again_gets_its_job_whatever_the_order_of_its_sets`.

**Cost.** A first task that has a set takes some microseconds for each of its objects.
