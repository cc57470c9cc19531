# `explain` said that a running job had closed

**Found by** a tester of the operator's tools.

**How it showed.** If the child that makes a large explanation was killed, `explain` said "nothing holds account 0.0: it has closed, or never opened".

**Cause.** The bank marked its part as missing, and the client dropped that mark when it put the parts together.

**Fix.** It keeps the mark, and says that the bank did not answer.

**Test.** `a_home_that_could_give_no_explanation_is_not_taken_for_a_closed_account`.

**Cost.** None.
