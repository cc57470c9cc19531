# A link still became a copy, and a changed one made no other job

**What happened.** A linked script found 0 of 3 problems beside its target, and `data=["latest"]` doubled its files. After `ln -sf v2.py rules.py`, a repeated `submit` got the answer of `v1.py`.

**What found it.** A model that tested shipped programs.

**The cause.** Links were settled after each folder, and a path that was given was never taken for one. No link counted for a repeat, and nor did numpy's settings, or those of z3 at a module's top.

**The fix.** A client's links wait until all else is added, and the target of a module or of `data` travels too. A link to code counts for a repeat, as do those settings.

**The cost.** The folder of a linked module's target travels as that of any module does.

**Regression tests.** `test_links.py` and `test_a_job_with_other_settings_of_numpy_is_no_repeat`.
