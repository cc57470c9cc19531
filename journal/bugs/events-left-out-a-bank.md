# `events` left out a bank without a word

**Found by** a tester of the operator's tools.

**How it showed.** While a bank was down, `allback events` listed the others' events as if they were all. Whoever looked there for a fence concluded that there had been none.

**Cause.** The client dropped the banks that had not answered.

**Fix.** It names each in a warning. It does not fail, since the other banks' events are most wanted during an outage, and `status` does not either.

**Test.** `outages::events_says_which_bank_it_has_left_out`.

**Cost.** None.
