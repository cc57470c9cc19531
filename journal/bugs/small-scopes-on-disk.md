# The members of many small scopes were read from disk only to be dropped

**How it showed.** A scope around 15,000 small ones was cancelled, with a few other tasks among their members on disk. No task ran for 33 s with 6 million members, and for 112 s with 20 million, on a busy machine.

**Found by** a tester of the core.

**Cause.** Small scopes share their runs and their sums, which could be dropped unread only if all were cancelled. Otherwise the members came back into memory as the job's next tasks, a few hundred in each entry, ahead of those that were still wanted.

**Fix.** Once a quarter of a job's tasks on disk are such members, and an entry's worth, the others move out, as they do when the types of workers change. A shared run is followed by a list of its stretches, each
of one scope, so the cancelled ones are passed over. What is left in the sums at the end is their credit, and is given back. Until then their scopes, job and tables all stay open.
For fewer it would not pay to move the others. They are read as before, but an entry's worth at a time.

**Tests.** `a_scope_closes_unread_its_table_is_freed_later_and_the_other_tasks_keep_their_order` in `queue_tests.rs`, and `members_of_small_cancelled_scopes_are_dropped_unread_though_other_tasks_lie_among_them`, in `limit_stories.rs`.

The script that first showed it still failed on a busy machine, since it counted the time between any two tasks' ends. A tester of the fix confirmed that each such gap came before the cancellation, while the task that fills the scopes ran or slept.
In five runs the verdict came 0.8 to 1.6 s after the cancellation, against 15.6 s in one without the fix.

**Cost.** Files of tasks have another encoding, and up to about 8 bytes more for each member of a small scope. While the others move, they are handed out a file at a time, best file first, and not strictly by priority.

**What it broke.** A tester of the fix found that the others came into memory faster than they went back to disk, if they had tables: a spill counted each share as work, and a move did not.
A job that had ended well now failed for `--frontier-mb`, two seconds after a third of its 600,000 tasks were cancelled. Both now count alike, so members of scopes move at most half as fast as they did
(`tasks_that_are_sifted_out_come_into_memory_no_faster_than_they_go_back_to_disk`). An entry's worth that is read back did not count tables either, and could be hundreds of megabytes.
No job was seen to fail for that (`sifting_takes_little_memory_however_many_tables_the_tasks_have`).

**What was left,** until [holdings](../holdings.md) freed the verdict from all of this. The lists are still read. If no two neighbours are in one scope, that is a look-up for each task: a bank needed 5 s of a busy core for 500,000 scopes with 10 million members of random priorities, against 1.4 s for 20 million in 50,000 scopes of one priority.
