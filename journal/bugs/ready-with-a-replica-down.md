# `ready` succeeded while one of the host's replicas was down

**Found by** a model that tested the operator's tools. It replaced two machines of two banks, waited for `ready` after each, and lost a bank.

**Cause.** The command left out banks that did not answer, and silent seats, which had no host. Any other node there made it succeed.

**Fix.** Every bank must answer, the configuration keeps each seat's host, and a seat that has never answered counts against every host.
A spare is not ready while a seat of its bank is unhealthy: it may be that seat's successor, and has no vote yet.

**Cost.** No machine is ready while a bank has no leader.

**Test.** `a_machine_is_not_ready_while_one_of_its_replicas_is_down_or_has_no_leader`.
