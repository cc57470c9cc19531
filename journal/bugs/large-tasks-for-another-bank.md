# Large tasks for a hungry bank were all copied in one entry

**How it showed.** 1,200 continuations of 4 MB waited at the first bank, and a second bank had idle slots. With no fault, the first bank's leader did not serve for 0.3 to 1.9 s of its own processor time.

**Found by** a tester of the core.

**Cause.** A bank sent as many tasks as it owed, or as workers had wished for, by their count alone. Each is encoded as it goes into the channel.

**Fix.** An entry pays about 4 MB of what is owed, and the banks take turns to be first. It passes as much again to workers of other banks, and beyond that one task for each wish. The longest stall was then 65 ms.

**Tests.** `large_tasks_that_are_owed_to_another_bank_leave_a_few_in_each_entry` and `large_tasks_that_are_passed_to_workers_of_another_bank_leave_a_few_in_each_entry`, in `two_bank_stories.rs`.

**Cost.** Large tasks reach another bank over more entries. Its link carried only a window at a time anyway.
