# What a prover had started outlived its worker

With `sh run.sh` as the prover, its solver went on computing after `allback up` had stopped.

**Cause.** The worker kills a prover's group, but not if it is killed itself. The signal at a parent's death reaches only the prover.

**Fix.** The worker holds a pipe for each prover, whose closing makes Linux send SIGKILL to that group. No process has to stay behind for it.

**A child in a group of its own,** as under `timeout` or `setsid`, still outlived it, as the review of that fix found. The worker now looks among the prover's descendants for such groups at its greeting, every 0.1 s of a task
and before it kills it, and holds a pipe for each. One escapes if its parent ends, or the worker is killed, before the next look.

**Test.** `provers::a_killed_worker_takes_its_prover_along` now waits for the child too. And `what_a_prover_starts_in_another_group_ends_with_it`.

**Cost.** Two descriptors for each group, and a look through `/proc` ten times a second for each busy prover.
