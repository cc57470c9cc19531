# A job from before an upgrade found no proof

**Who found it.** A model that tested the clients, by suspending a job under d30d071b and resuming it.

**What happened.** A term stored `hash((type(self), name))`. It was in no set afterwards, and nothing said that the job was not checked.

**Why.** Such a job took every stored hash as it was, since [the check for new jobs](../kept-hashes.md) had failed 4 of 18 sound ones.

**The fix.** We had guessed that all one could do was to name the job. But the rules for earlier *results* suit running jobs too: a number that evidently comes from `hash` is made anew by its class. All 18 stored jobs still finish.
If the class cannot make it, the number is kept as before, since it may be sound, and the job's log names the class and the line to add. That can still be a wrong answer. A hash that is not plain costs such a job a fork for each task, as it does a new one.

**Test.** `test_a_job_of_an_earlier_release_mends_a_stale_hash_or_names_its_class` in `python/tests/test_kept_hashes.py`.
