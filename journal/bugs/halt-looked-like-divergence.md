# A halt looked like a divergence

**How it showed.** About one time in 16, all replicas of a bank that had just halted exited with "differs from its leader's", and `status` never named the halt.

**Cause.** A halted bank counts entries but extends no checksum. An entry that was already on its way was then compared with the wrong one.

**Fix.** A halted bank compares nothing, since it applies nothing.

**Test.** `a_bank_that_has_halted_does_not_differ_from_itself`.
