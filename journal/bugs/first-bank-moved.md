# Workers and clients never learnt that the first bank had moved

**Found by** a tester of the operator's tools, and one of the core.

**How it showed.** The first bank's seats were moved to spares, as the guide says. At the next `retire` or `revoke` every worker left, and dialed the old addresses for ever. So did a client at its first `submit`.

**Cause.** Each line to a bank learnt new addresses for itself alone. Every new line to the first bank began with those of `--join`.

**Fix.** A bank tells its workers where the first bank is, with each welcome and whenever that changes. A client's identity, and `reconnect`, begin with what its line for queries knows.

**Test.** `replicas::workers_and_clients_find_a_first_bank_that_has_moved_when_they_next_need_it`.

**Cost.** One more message in the protocol.
