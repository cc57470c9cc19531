# Cancelling a job with millions of tables fenced its worker

**What happened.** A commit that gives up a task must list those of its tables that are still in use. A cancel gave up all of a job's
tasks at once, and running ones still use theirs. With a few million tables the commit was over its limit, so the worker was fenced, and
other jobs' tasks with it. Tasks that erred together could do the same.

**Found by** reading what goes into a commit.

**The fix.** A cancelled task that carries tables waits in line, and each commit takes about 100,000 tables' worth. An erring task's tables count
toward its commit's room too. The test is in `crates/worker/src/tasks/cut.rs`.

**Again, with loans.** A cancelled task that is on loan has its tables held back, and those went into the next commit all at once. They now wait
in the same line, and are held back by the commit that gives their task up. Until then its shares cover them.

**From outside.** The black-box check's `tail-cancel` puts 1.1 million tables and cancels the tasks that carry them. That is too few to overfill a commit, and it found four other faults.

- Every commit looked at all of a worker's kept tables. Other jobs' verdicts took up to 7.2 s, and two workers were fenced. A commit now looks at a few thousand.
- A short job's table waited 6 s for its save, behind thousands that nobody was waiting for. Saves that are awaited now have turns of their own.
- Workers kept 100 to 210 MiB once all had been freed. They now shrink their maps, and have the allocator give back what is free.
- A table was freed 42 s late, since it waited that long for its turn to be saved. Small saves end in batches, so some showed a rate of gigabytes a second, and puts ran far ahead. No measure now counts as shorter than 100 ms.

That scenario has passed only once, on an easier set-up, in which the puts were spread by key. Its limit was raised from 400 to 700 s while it was being written. It has since failed in two full runs of the check, both times before its cancel: saving the tables takes too long on a busy machine.

**The verdict then waited for all of those commits.** In a later run it came 7.3 s after the cancel, with 18 processes on five cores. The 1.1 million tables needed 11 commits, one after another, and no pace holds them up.
Applying one took a replica 72 to 117 ms of processor time (one run), and the job's credit comes back only with the last task.

The first commit after a cancel now **disowns** the tasks for which it has no room. The bank gives back their shares of their job and scope, and moves them to a new account that is cancelled from the start.
They stay their worker's tasks, so fences, recounts and `explain` needed nothing new. The tests are `the_first_commit_after_a_cancel_names_each_task_whatever_its_tables` in `cut.rs`, and
`the_verdict_of_a_cancel_does_not_wait_for_disowned_tasks_but_their_tables_do` in `limit_stories.rs`. It costs one more field in a commit.

**The same at the bank.** Tasks that waited in its queue gave back all of their shares as they were dropped, which took 2 s for 50 million references on idle cores. Those of a task with many are now deferred.
The test is `nor_does_it_wait_for_the_references_of_tasks_in_the_queue`.

**Disowned readers ran after the verdict.** A tester of the fix killed a worker just after a cancel, and a thousand of its 3,000 tasks then started anew, in a job that nobody could see or cancel.
A fence sends the readers of a large table to the bank of that table's key, and only their own bank knows that their new account is cancelled. A disowned task is no longer a reader, so it never leaves.
The test is `a_disowned_reader_does_not_go_to_another_bank_when_its_worker_is_fenced`, in `two_bank_stories.rs`.
