# One address in `--join` that had passed to another bank shut callers out

**Found by** a tester of the operator's tools.

**How it showed.** A machine that had left the first bank came to lead a new one. Most commands then failed with "this is bank 1, not bank 0", and workers that moved exited.

**Cause.** The first refusal ended a greeting, and a wrong bank refuses faster than the right one welcomes.

**Fix.** With several addresses, a refusal counts only if no leader has welcomed the caller in 2.5 s, as for [a stranger](stranger-at-one-address.md).

A tester of the fix found that a worker still exited if it had to join anew while the first bank was away. It now asks again, whoever refuses it, unless it is revoked.

**Tests.** `replicas::an_address_that_has_passed_to_another_bank_shuts_nobody_out` and `removals::a_worker_that_must_move_outlasts_an_outage…`.

**Cost.** That error comes 2.5 s later. A node that starts with such an address while the first bank has no leader for that long still gets it.
