# A goal kept the proofs of all the ways that ended together

**How it showed.** Two goals each had 30 ways, of which each emitted 100 KB and cancelled the rest. They all ended while the bank stood still, and the scope that waited for both goals failed the job for "4 MiB".

**Found by** a tester of the core.

**Cause.** [Late results](late-results-failed-a-job.md) were kept if they fitted in the goal, and then counted again for each waiter.

**Fix.** A goal, or a scope that waits, keeps the results of only the first task that cancels it, as is all that `cancel_scope` promises. A part's home drops those of later ones, and what follows a cancellation in
one worker's commit. It tells the graph which results came with the first, so that the graph can do the same among the parts of one goal.

**Test.** `a_goal_keeps_the_results_of_only_the_first_task_that_cancels_it`, among the stories of shared results.

**Cost.** The protocol between banks and the snapshots have changed. A task that ends in the same commit as a later canceller, on the same worker, has its results left out with that one's.

## Late results of tasks that do not cancel

Those were still kept if they fitted. Five goals with 900 KB of them each failed the scope that waited for all five.

| option | |
|---|---|
| The waiter drops them | Every wait must get the same results. |
| The goal drops all that arrives late | A task may emit the proof, and leave the cancelling to a child at another bank, whose news is quicker. A failed job would become a wrong "no proof". |
| **The goal drops those of which no cancellation can have come** | Chosen. |

The bank that takes a commit can tell: either it knows of the cancellation already, or the commit leaves no descendant in that scope. What remains was committed at a bank that had not heard, so it is no later than the cancellation in any order that a program can see.
The tests are `a_goal_keeps_no_results_that_come_after_its_cancellation` and `results_that_a_cancellation_has_overtaken_are_kept_only_if_it_may_have_come_of_their_task`.

## An ancestor's proof went with a second canceller's

A worker puts all results for one scope into one report. If a task in it cancelled, and turned out to be the second, the whole report was dropped. But it could also have the proof of a task whose child had cancelled first at another bank.
The goal then ended with no result, which is a wrong "no proof". A burst of tiny tasks likewise passed its results off as those of the canceller that ended it.

| option | |
|---|---|
| Keep the whole report if its commit leaves descendants | The goal would then have several cancellers' results, and a program may count on one. |
| Drop the children of a commit that cancels | A child that is logged or on loan can still reach another bank later. |
| **The report says which results are the cancellers'** | Chosen. The bank sends the others in reports of their own, if the commit leaves descendants. It costs about 8 bytes for each canceller. |

It was found by reading, and takes a link that is slower than a child's run. The tests are `an_ancestors_results_are_not_dropped_with_those_of_a_second_canceller_in_its_commit` and `the_results_of_a_burst_do_not_pass_for_those_of_the_canceller_that_ends_it`.
