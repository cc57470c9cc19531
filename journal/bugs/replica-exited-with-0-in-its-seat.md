# A replica exited with 0 and kept its seat

**What happened.** With `--wait-for-spare`, SIGTERM and then SIGINT gave exit code 0 and no warning, though the replica had its seat. So did a plain SIGTERM with no spare. A script that wipes the disk after a success, as it may for a worker, lost a bank's copy each time. A model that tested the operator's tools found it.

**The cause.** Three places chose the ending, and "it got a signal" was one ending whether or not the leader had released the replica.

**The fix.** `Notice::end` chooses for all, and gives 0 only after the release. Otherwise the code is 10, or 1 as before where a hand-over was expected. It is not 1 throughout, so that systemd and `allback up` can tell an ordinary restart from a failure.

**The tests.** `an_interrupt_does_not_make_a_success_of_a_wait_for_a_spare` and `without_a_spare_or_at_an_interrupt_a_replica_ends_and_keeps_its_seat`.

**What it cost.** A service file or a script that stops replicas must accept 10.
