# Results in a pen delayed the verdict

**Found by** a model that tested the core, with no fault.

**How it showed.** One escrow's members emitted 36 MB, at a bank whose link to the job's home carried 3 MB/s. `done` came 12 s after the last task.

**Cause.** A pen's results were in no window, so nothing slowed their tasks. Up to 64 MiB set out only when the escrow ended.

**Fix.** Beyond 1 MiB they go ahead to the job's home, and wait there as the early results of a run do. The pen keeps only the report that says whether they count. On the link they are in their job's window.

| what else we thought of | why not |
|---|---|
| Count the pen itself in the window | It empties only when the save ends, so the job would stand idle for that instead. |
| Make the escrow void at a few megabytes | The putter would run again, and it may have taken hours. Fast links would pay too. |

**Cost.** One more report for such an escrow. If it is void, its results have crossed the link for nothing. They still count toward the pen's limit, which bounds what the home keeps.

**What is left.** An escrow inside an open one [keeps its results](../../known/banks/results_of_an_inner_escrow.sh). Their fate may be decided at a third bank, whose word could overtake them.

**Test.** `many_results_wait_at_their_jobs_home_and_count_only_with_their_escrow`, among the escrows' stories.
