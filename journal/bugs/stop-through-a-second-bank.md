# `stop` with an address of bank 1 said that bank 0 did not answer

**Found by** a model that tested the operator's tools.

**Cause.** It asked only replicas of the first bank for the way.

**Fix.** Any replica leads it to that bank's leader, which names the cluster and the other banks.

**Test.** `the_address_of_any_bank_is_enough`.
