# `up` never started again if it was killed while it made credentials

**Found by** a tester of the operator's tools.

**How it showed.** Every later start ended with "cannot use the credentials".

**Cause.** They were written in place, and a folder that existed was taken for whole.

**Fix.** They are made beside it, and renamed.

**Test.** `roles::a_first_start_that_is_killed_leaves_no_half_made_credentials`.

**Cost.** None.
