# One address in `--join` that had passed to another bank shut callers out

**Found by** a tester of the operator's tools.

**How it showed.** A machine that had left the first bank came to lead a new one. Most commands then failed with "this is bank 1, not bank 0", and workers that moved exited.

**Cause.** The first refusal ended a greeting, and a wrong bank refuses faster than the right one welcomes.

**Fix.** With several addresses, a refusal counts only if no leader has welcomed the caller in 2.5 s, as for [a stranger](stranger-at-one-address.md).

A tester of the fix found that a worker still exited if it had to join anew while the first bank was away. It now asks again, whoever refuses it, unless it is revoked.

**Tests.** `replicas::an_address_that_has_passed_to_another_bank_shuts_nobody_out` and `removals::a_worker_that_must_move_outlasts_an_outage…`.

**Cost.** That error comes 2.5 s later.

**It came back in an outage,** as the same tester found: a node that started while the first bank had no leader for 2.5 s was still refused. So was a client that was connected already, after 3 s and for good.
Now every replica of another bank says so at once, in a message of its own, and that is a refusal only when every address has said it. The test is `only_if_every_address_is_of_another_bank_is_a_reader_turned_away`.
If the other addresses are dead, the error now comes only with the caller's timeout, after a warning.
