# Some calls ended otherwise in a shipped task

**Found by** a review of f82361c.

**What happened.** `job.lemma(statement)` was always `None` for a shipped job. A full disk under the program's folder failed a job that put an array.
`scope_was_cancelled()` failed a task that was no continuation, an empty location was misread, and a few bad arguments ended the run where they should raise.

**The cause.** `_prover.py` is a second implementation of the context, and no test compared the two. It wrote keys in hex, as a word could not hold any bytes, and it put every
array through a file.

**The fix.** A tag, a statement and a location may have escapes for any byte. An array goes straight to the worker. If a writer's file fails, the prover kills itself,
for which no task is charged.

**The test.** `python/tests/test_same_when_shipped.py` runs its tasks both ways.

**What it cost.** The provers' protocol has the question `outcome`, and 0x1b in a tag or a statement now begins an escape.
