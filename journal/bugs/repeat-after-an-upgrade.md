# A script could not repeat its `submit` after an upgrade

**Who found it.** A model that tested upgrades, by running one script under d30d071b and then under bb87b84a.

**What happened.** It got `NameTaken` for its own job.

**Why.** The digest of a script's functions has their `__module__`, which had changed. Counting data and joining equal texts would have broken it again.

**The fix.** A `submit` that is refused for its name is tried as bb87b84a would have made it, and then as d30d071b. Today's digest always has an entry for data, even an empty one, so no new job is found by an earlier form. A real refusal now gathers and puts its program three times. A `Program` of an earlier release is still not found.

**Test.** `test_a_job_is_found_as_an_earlier_release_has_submitted_it` in `python/tests/test_repeats.py`. It makes the earlier forms with today's code, since a digest has the folder's path. We ran both real releases by hand.
