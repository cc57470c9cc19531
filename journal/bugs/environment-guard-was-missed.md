# A task read its worker's variable, though the client had changed it

**What happened.** A job used the default where the client had set `DEPTH=9`, if it read that through a helper or by a constant. After a change to `PATH` it ran another solver.

**What found it.** A model that tested the Python client.

**The cause.** Only names in the job's code were guarded, and only against the very function that had the name.

**The fix.** Every changed variable is guarded against each read by the user's code, but for a pass through the whole environment. So is `$NAME` in a shell's command. The client lists the commands that its `PATH` now finds elsewhere, and only those fail: to refuse every child would stop sound jobs.

**The cost.** A full digest of each variable would let a reader of the job check guesses at a password that no task needs. So of one that the job does not spell, only its name, its presence and one byte travel. If the worker has it too, with another value, 1 in 256 such differences is missed. What a child or a package reads by itself is not seen.

**Regression tests.** `test_a_changed_variable_travels_or_fails_the_job`.
