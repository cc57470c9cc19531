# `stop` waited for ever if most of a bank's disks hung

**What happened.** `stop` never ended, and held every other bank at its barrier. A model that read the code found it.

**The cause.** Until a majority had saved, a replica's word that it was saving counted as progress.

**The fix.** It counts for 30 s, and for a second more for each megabyte of state. Not chosen: to count the bytes that are written, since the last sync shows no progress either.

**The test.** `a_majority_that_is_saving_gets_time_by_its_state_and_not_without_limit`.

**What it cost.** Slower disks than that need a longer `--connect-timeout`.
