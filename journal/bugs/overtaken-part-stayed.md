# A part of a cut outlived its suspension

**Found by** seed 9 of `sim --suspensions`, once [costs](../cost.md) had changed the timing of every run.

**How it showed.** A bank still remembered a suspension 30 s after all had ended. Such a part keeps its job frozen at that bank.

**Cause.** A copied part that a removal overtakes keeps its pause until its home drops that very cut. But the home had called for a new cut under the old terms. The bank ignored that call as overtaken,
and then the order to drop the new cut, whose number its part did not have.

**Fix.** A job has one cut at a time, so to drop a cut also drops the same home's earlier ones.

**Test.** `a_pause_that_a_removal_has_overtaken_ends_with_any_later_cut_of_its_home`.
