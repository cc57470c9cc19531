# A worker that restarted in place needed the first bank

**Found by** a tester of the core.

**How it showed.** A task overran its limit while the first bank was down. Its worker, of another bank and without `--dir`, restarted, gave up after 15 s, and exited for good. One with `--dir` only waited.

**Cause.** The new process knew nothing of the old, so it asked for a referral as a first start does, and with the same timeout. A worker without `--dir` that moved to another bank had that timeout too.

**Fix.** The process hands its cluster, its bank and their addresses to the next in a variable, and that joins where it was. A worker that moves knows its cluster, and waits.

**Test.** `time_limits::a_worker_that_restarts_while_the_first_bank_is_down_goes_back_to_its_own`.

**Cost.** None.
