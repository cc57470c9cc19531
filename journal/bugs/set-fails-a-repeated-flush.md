# A set fails a sound repeat of a flush

**Found by** a model that tested the digests of flushes, which cause it. **It is open.** We kept them, since without them a job is wrongly `done`.

**How it shows.** After one crash, a job fails whose task flushes the same set of clauses again.

**Cause.** The digest ignores the order of bytes for the sake of sets. But in another order, a pickle's references to shared objects are other bytes. So it is both too strict and too lax: `(1, 2)` passes for `(2, 1)`.
That is the third fix of one bug, so the design is wrong. No comparison of bytes can tell a repeat from a mistake.

**Test.** `known/calls/set_fails_a_repeated_flush.py`.
