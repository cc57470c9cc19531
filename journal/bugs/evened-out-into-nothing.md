# While the first bank was down, healthy workers were sent away and arrived nowhere

**Found by** a tester of the operator's tools.

**How it showed.** With the first bank down and the others uneven, four of a bank's five workers stopped within 20 s, until it was back.

**Cause.** Their bank asked them to move to another, for which they need the first bank. None arrived, so it asked more.

**Fix.** No worker is asked while the first bank is not heard. One that has left just then goes back to its bank after 2 s.

**Test.** `nobody_is_sent_away_while_the_first_bank_is_down` in `sim/tests/relocation.rs`. The way back has no test of its own.

**Cost.** None.
