# What a prover had started outlived its worker

With `sh run.sh` as the prover, its solver went on computing after `allback up` had stopped.

**Cause.** The worker kills a prover's group, but not if it is killed itself. The signal at a parent's death reaches only the prover.

**Fix.** The worker holds a pipe for each prover, whose closing makes Linux send SIGKILL to that group. No process has to stay behind for it. A child that leaves the group is still its own master.

**Test.** `provers::a_killed_worker_takes_its_prover_along` now waits for the child too.

**Cost.** Two descriptors for each prover.
