# Unique tasks of new jobs waited for a bank that was down and had never had a worker

**How it showed.** A bank was added, and failed before any worker had come to it. Every later job with unique tasks hung, and failed when that bank was written off. A bank that was added while another was down did the same.

**Found by** a tester of the operator's tools.

**Cause.** A bank that has never had a worker is made an owner of keys, for the sake of a cluster's first moments. Nothing asked whether it could be reached.

**Fix.** A bank that is outside the first bank's [circle](../circles.md) becomes no owner.

**Test.** `a_bank_that_is_away_owns_no_keys_of_a_new_job_though_it_has_never_had_a_worker`, in `two_bank_stories.rs`.

**Cost.** None. A job that begins within 3 s of the failure [still got that owner](keys-for-a-bank-that-had-just-failed.md).
