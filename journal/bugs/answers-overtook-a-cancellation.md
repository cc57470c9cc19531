# Answers that overtook a cancellation failed the job

**How it showed.** A task cancelled its scope while the scope's home stood still. Five goals of 1 MB that the scope waited for finished afterwards, and the job failed for "4 MiB".

**Found by** a tester of [an earlier fix](cancellation-reached-the-graph-late.md).

**Cause.** The graph hears of a cancellation by way of the scope's home, and of answers at once.

**Fix.** The graph treats too many results as it does a premise that fails. It stops the scope, and fails the job only when the scope's parts have closed. If a cancellation comes first, its bank had not heard of that,
so it counts as the earlier one. The results that the graph has gathered are then dropped, and the continuation gets those that came with the cancellation.

**Test.** `results_that_are_too_large_fail_the_job_unless_they_have_overtaken_a_cancellation`, in `two_bank_stories.rs`.

**Cost.** Snapshots have another encoding. A job that does go over the limit fails a round trip later, or when the home of that scope is back.

## Answers that stayed under the limit

Five answers of 1 MB thus gave way, but four failed the job if the cancelling task emitted 1 MB too. We had kept that so as not to hide a program's mistake. But no task can learn that a wait of its own scope has been answered,
so no program can rely on the answers having been first. The rule is now the same at any size: what the graph has gathered makes way for the first canceller's results. The same test has the case.
