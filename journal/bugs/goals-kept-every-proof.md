# A goal kept the proofs of all the ways that ended together

**How it showed.** Two goals each had 30 ways, of which each emitted 100 KB and cancelled the rest. They all ended while the bank stood still, and the scope that waited for both goals failed the job for "4 MiB".

**Found by** a tester of the core.

**Cause.** [Late results](late-results-failed-a-job.md) were kept if they fitted in the goal, and then counted again for each waiter.

**Fix.** A goal, or a scope that waits, keeps the results of only the first task that cancels it, as is all that `cancel_scope` promises. A part's home drops those of later ones, and what follows a cancellation in
one worker's commit. It tells the graph which results came with the first, so that the graph can do the same among the parts of one goal.

Other late results are still kept if they fit. Every wait must get the same results, so a waiter cannot drop them. And the graph cannot tell them from what the goal's own task emitted long before.

**Test.** `a_goal_keeps_the_results_of_only_the_first_task_that_cancels_it`, among the stories of shared results.

**Cost.** The protocol between banks and the snapshots have changed. A task that ends in the same commit as a later canceller, on the same worker, has its results left out with that one's.
