# A bank without workers was given keys for 3 s after it had failed

**How it showed.** A bank that had never had a worker was killed. A job with unique tasks that began at once waited for as long as that bank was down.

**Found by** a model that tried what [the fix before](keys-for-an-unused-bank.md) had left.

**Cause.** Such a bank was left out only once it was away, which takes longer than an election. One with workers is left out as soon as its link closes.

**Fix.** A bank that has ever answered becomes an owner only while it is reachable, with or without workers.

**Test.** `nor_does_one_that_has_only_just_stopped_answering`, in `two_bank_stories.rs`.

**Cost.** One more field in the state. A machine that vanishes in silence still counts as reachable for 0.7 s. That is like one that fails just after it was given keys, and no design can foresee it.
