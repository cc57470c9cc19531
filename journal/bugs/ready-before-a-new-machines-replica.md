# `ready` succeeded before a new machine's replica was up

**What happened.** A machine with a new name took over a seat's address, and its worker started before its replica. `ready` succeeded, the next machine was replaced, and the bank was lost. A model that tested the operator's tools found it.

**The cause.** `ready` passed over a seat that was down if its last host was another. Nothing shows which host it is meant for until its replica answers.

**The fix.** It fails while any seat is not healthy. `--no-takeover` says that no seat is coming from another host. The Kubernetes probes pass that, since pods keep their names, and one replica that is down must not hold up every new worker.
Not chosen: to pass over a seat whose old host still has a worker, since a dead one is listed until its lease ends.

**The test.** The end of `a_seat_that_is_down_holds_up_only_its_own_host_even_under_a_leader_that_never_heard_it`, which had demanded the opposite.

**What it cost.** A probe without that flag fails while any seat is down.
