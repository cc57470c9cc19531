# Results that came after a cancellation failed the job

**Found by** a tester of the core.

**How it showed.** A scope had 200 ways, each of which emitted a proof of 100 KB and cancelled it. When the bank's leader was paused for a second, the job failed for "4 MiB for the results of a scope".

**Cause.** Tasks go on until their bank says that the scope is cancelled, and all their results counted toward the limit.

**Fix.** Results that come after a cancellation are left out unless they fit, at the scope's home and in the graph of waits. For that, the first cancellation must bring its own task's results, and no task's may be split. So a report says where those of the first canceller end, a staged part says that its run cancels, and a scope's report travels whole.

**Test.** `results_that_come_after_a_cancellation_are_kept_only_if_they_fit` and `late_results_of_a_part_give_way_to_those_of_a_wait`, in the bank.

**Cost.** New fields in commits and snapshots. A scope's report of up to 4 MiB crosses between banks in one piece. Late results that did fit in a goal [still counted](goals-kept-every-proof.md) toward the limit of each of its waiters. Results that come before any cancellation count, as the limit says.
