# A function that a task looked up lost the main block's variables

**What happened.** A sound job failed, or gave a wrong answer if it tested such a variable by `is`.

**What found it.** A model that tested the fixes to shipping.

**The cause.** Only some ways to get hold of the script were known, and none under `python -m pkg.main`.

**The fix.** More ways count, also in other modules. `None`, `True` and `False` always travel. The cost: with such a lookup, all that the script's functions name travels, a password too. An unknown way still meets poison.

**Regression tests.** `test_a_function_that_a_task_looks_up_has_the_main_blocks_variables`.
