# A checkpoint just within 1 MiB got every worker fenced

**Found by** a model that checked a record of clients' requests: 49 fences in 30 s, and no verdict. Our own fix had caused it.

**Cause.** The task that takes the place of a cancelled scope's continuation is wrapped, to tell it so. That came after the check of its size, and the bank took the commit for a breach.

**Fix.** The bank allows for the wrapping. It costs nothing.

**Test.** The job `large` in `what_takes_a_continuations_place_is_told_how_its_scope_ended`.
