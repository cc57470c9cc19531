# Settings of z3 and mpmath stayed behind

**What happened.** `z3.set_param` in a loop, by `**OPTIONS` or at a plain prompt had no effect on a job. Nor had `iv.dps` in a loop.

**What found it.** A model that tested the Python client.

**The cause.** Their names were taken from the literals in the program's text.

**The fix.** Each call into z3's library that sets a parameter is noted, and its printers, mpmath's contexts and gmpy2's are compared with their defaults. z3 lists only 25 parameters, and none of its modules', so it cannot be asked for all. If z3 was imported before this package, it is also asked for each word of the user's texts that may name one.

**The cost.** z3's parameters travel even if no task names z3.

**Regression tests.** `test_the_settings_of_solvers_travel`.
