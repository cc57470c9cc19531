# A task that crashed other tasks' threads was never suspected

**What happened.** A crash made a suspect only of the task on whose thread it happened. A task that damages its neighbour's memory, or uses all of it up, is
never that one. Each crash sent one more innocent task to run alone, and the culprit ran again beside the next. In one seed it killed the only worker 19 times in 8 s.

**What found it.** Hostile seed 2585 of the simulator, whose honest job missed its deadline. For a day we took the test to be wrong, since its "fault-free" seeds
draw crashing tasks. Counting the crashes in the trace showed that all were one task's, where three are promised.

**The fix.** The last commit also lists the bystanders, and a task that has been one twice runs alone. Those two crashes are not counted as its own, or a task
that crashes once could fail its job for the company that it kept. The test is unchanged.

**Regression test.** `a_task_that_always_crashes_on_anothers_thread_is_soon_found_out` in `sim/tests/crashes.rs`: 183 crashes before the fix, 5 after.
