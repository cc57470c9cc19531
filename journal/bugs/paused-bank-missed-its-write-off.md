# A bank that was paused or cut off missed its write-off

**Found by** a model that tested the operator's tools.

**How it showed.** Bank 1 was paused and written off, and went on while the first was down. It gave a lost job's result, and confirmed jobs that then vanished.

**Cause.** Only a new leader asked whether its bank had been down, and only after 10 s, which is more than a write-off took. A cut went unnoticed.

**Fix.** A pause of 10 s counts as an outage, and a write-off waits for 12 s of silence. A bank that misses the first and another is no home.

**Cost.** See [the journal](../written-off-banks.md), which also has the case that cannot be fixed.

**Test.** The last three in `crates/bank/src/server/absence_stories.rs`, and `a_bank_that_was_written_off_during_a_pause_answers_for_no_job` in `homes.rs`.
