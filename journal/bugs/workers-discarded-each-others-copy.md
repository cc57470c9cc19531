# Workers of one machine discarded each other's copy of a program

**Found by** a model that tested the fix which gave each copy one path.

**Showed as** 16 workers that took 28.5 s for a job of 6.5 s, with exact counts.

**Cause.** Each unpacks a draft in the common folder, and the losers delete theirs. The winner took that for the loss of a file.

**Fix.** That folder is watched only for being moved. It costs nothing.

**Two smaller bugs of the same fixes** are mended with it. A PEM file that ended in a NUL travelled, and sympy's one half was refused as a bound that "would be rounded".

**Tests.** `another_workers_draft_is_no_loss`, `a_key_is_known_anywhere_in_a_text_but_a_mention_of_one_is_not` and `test_a_value_that_a_float_has_is_taken`.
