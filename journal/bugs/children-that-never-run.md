# Nothing ran while a wide task's children were dropped

**How it showed.** One task made 600 children of 500 KB, or tens of millions of small ones, of which few were to run: their tags were repeats, or their scope or job was cancelled, or the run did not count.
No task ran for 14 s while they crossed a link of 10 MB/s, and for 6 to 11 s while a bank dropped them one by one.

**Found by** a tester of the runtime's core.

**Cause.** Children count only once their run has ended, so all of them were looked at after that, and a cancel never looked into the queues for other banks.

**Fix.**
- A run remembers its last million tags, and drops a repeat itself. It forgets them when it flushes, pauses, or undoes a scope.
- A cancel takes its tasks back out of the channels' queues, and no more are put there. That of a job takes its waits too. Those of a scope [came later](waits-of-a-cancelled-scope.md).
- A batch of 256 or more children that carry the same tables has its credit added up, and is dropped unread.

**Tests.** `goals::a_tag_that_a_run_repeats_goes_to_the_bank_once`, `the_children_of_a_cancelled_job_or_scope_do_not_cross_a_slow_link` in the simulator, `the_children_of_a_wide_task_are_dropped_unread` in `limit_stories.rs`, and `the_waits_of_a_cancelled_job_do_not_cross_the_link` in `two_bank_stories.rs`.

**Cost.** Snapshots have another encoding. Each staged child is added to a sum, and a run with a million tags takes about 35 MB more.

**Still open.** Waits go to the bank of their goals with their tasks, unless they are [repeats](repeated-waits.md), and so do tags that another run has spawned.
