# After an upgrade, a Python job's paths led nowhere

**What happened.** A job of 6b514bc1 whose waiting tasks had paths made of `__file__` was `done` with 0 files of 3.

**What found it.** A model that tested the operator's tools.

**The cause.** They led into a copy that the new worker had removed.

**The fix.** Arguments that name any other copy get [this one's spelling](../two-paths-of-a-file.md), as results do.

**The cost.** A search of each task's arguments.

**Regression tests.** `test_a_path_into_an_earlier_releases_copy_leads_into_this_one`.
