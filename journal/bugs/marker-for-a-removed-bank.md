# A cut's markers were queued for a bank that had been written off

**Found by** the simulator, with `--suspensions --seed 107`.

**How it showed.** A bank kept two items for another for ever.

**Cause.** One entry both wrote off a bank and let a part of a cut finish its copy. The part was dropped only at the end of that entry, after it had sent its markers, which opened the closed channel again.

**Fix.** Parts that a removal has overtaken are dropped before any is copied.

**Test.** That seed.

**Cost.** None.
