# A task crashed four workers, not three, if it was on loan

**What happened.** A crashing worker's last commit names the culprit by its id, and a task on loan has none: no bank knows it. So that
crash blamed nobody. The docs said so, as if only keyed tasks were concerned. But any child is lent if it would have to wait, so how
many workers a task crashed depended on what else was running.

**What found it.** An end-to-end test whose chain of 1,000 tiny tasks runs beside another job. Twelve copies at once on a busy machine failed
8 times in 240, and in exactly 8 crashes the culprit was in a branch.

**The fix.** The dying process claims its suspects, and holds its last commit until the banks have passed them to it. That is the
path of a borrowed task that errs. It has the same 1.5 s as before for all of that.

Two other ways were weighed on paper. A mark on the task in the return does nothing for a task that descends from a claim, since no return speaks of that.
A count of unexplained crashes at the job's home does not make the task run alone, so its next crash may be on loan again.

**What is left.** If that return is lost, the owner may take the task back, and the process waits out its 1.5 s and ends without a word. That crash blames nobody, like any
whose report does not arrive.

**Regression test.** `a_task_that_is_only_lent_to_the_worker_that_it_crashes_is_blamed_for_that_too` in `sim/tests/crashes.rs`.
