# `run` deleted its job after a fence that it had not heard of

**Found by** a model that tested [the fix before](run-deleted-what-it-had-lost.md).

**Showed as** void references from Python's `run`, after a pause of 6 s as it read its last result. The job, which alone still had those tables, was gone.

**Cause.** `run` counted the fences that its client knew of. A deletion needs no identity, so it took effect all the same.

**Fix.** If the results have tables, the deletion goes in a commit of the identity that holds them. A bank applies none of a fenced one, and `run` then reads again.
To ask the bank first would only have made the window shorter.

**Cost.** Such a deletion needs the client's own bank, as the reading did. A fence after that bank has taken it voids the references as one after `run` does, so use `submit` for tables that must last.

**Test.** `test_a_run_that_has_yet_to_hear_of_its_fence_returns_live_references`.
