# Two tests failed now and then because of the tests beside them

**Found by** CI, and by running the tests of `other_users.rs` over and over to find out why.

**What happened.** `a_clients_program_reads_neither_the_higher_keys_nor_a_banks_folder` waited in vain for its cluster, in 6 of 113 runs beside the whole suite.
A test that restarts its cluster failed once in 176 runs, with "this cluster's ports … are in use by another".

**The causes.** The first copied `allback` and ran the copy. Another test's fork had inherited the open file and not yet called `exec`, so Linux said "Text file busy".
In the second, a new cluster had drawn the ports of the one that was down. `up` rightly refuses to resume then.

**The fix.** `cp` makes the copy, in a process of its own. A test waits until its cluster's ports are free before it resumes that. This leaves the few milliseconds that `up` takes to start. No assertion changed.

**The test.** The first then passed 446 of 446 runs beside the whole suite.

**What it cost.** Nothing.
