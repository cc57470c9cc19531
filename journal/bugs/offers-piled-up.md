# Offers piled up while the first bank was down, and failed their job

**Found by** a tester of the core.

**How it showed.** A task at another bank offered 500 KB every 10 ms unless it saw a bound as good. After a pause of the first bank of 13 s, its job failed for "256 MiB for the results of a job", though it had none.

**Cause.** No bound moves while the first bank is down, so every offer went into the channel, where it counted as a result.

**Fix.** Offers for which the channel has no room wait beside it, where only the best to each bound is kept. They join the channel when the first bank next takes work from it.

**Test.** `only_offers_that_get_better_wait_for_a_home_that_is_down_…`, in the bank, since [windows](../window.md) have replaced this fix.

**Cost.** One more field in snapshots. On a full link, an offer that cannot overtake joins the queue one batch later.
