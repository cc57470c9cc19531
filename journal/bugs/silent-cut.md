# A firewall between two banks held jobs, and `status` showed a healthy cluster

**Found by** a tester of the operator's tools.

**Cause.** Only a bank that the *client* could not reach was named.

**Fix.** A leader names each bank that it has not reached, or that has not called, for about 3 s. It cannot tell that from a bank that is down, so a client shows the wait `link` only if both banks name each other.

**Test.** `caller_stories::a_link_is_named_if_both_of_its_banks_have_long_missed_the_other` in `crates/bank`.

**Cost.** One more kind of wait in the protocol.
