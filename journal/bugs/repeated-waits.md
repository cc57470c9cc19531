# Nothing ran while one task's repeated waits crossed a link

**How it showed.** One task waited 120 times for one goal, whose task had 400 KB. No task ran for 12 s while those crossed a link of 4 MB/s. Tens of millions of small waits took as long with one bank.

**Found by** a tester of the runtime's core.

**Cause.** Each wait took its task to the first bank, and was an edge of its own there.

**Fix.** A run remembers the waits of the scope that it is filling. The second for a goal is held back until that scope is filled, or the run flushes, pauses or ends, and takes the number of all later ones with it.
The graph has one edge for those, and gives it the results, or counts it as unresolved, so many times.

**Tests.** `shared::waits_that_a_run_repeats_all_count_but_go_to_the_bank_as_one`, and `a_repeated_wait_gets_what_so_many_single_ones_would` in the bank.

**What it broke.** A tester of the fix found that a second wait made its task panic if it was the child with which the run would send ahead. It is now held without that step. And since what is held is not sent ahead,
a scope holds back only 8 MiB of tasks. Repeats for further goals travel one by one, as they did before. `shared::repeated_waits_all_count_though_their_run_sends_children_ahead` has both.

**Cost.** Commits, channels and snapshots have another encoding. Each wait is looked up in a hash table, and an edge takes 36 bytes instead of 32. From the third on, a wait's task is not encoded, so one that could not be is not refused.

**Still open.** Waits for goals that other runs or scopes have asked for still travel with their tasks, and so do tags that other runs have spawned. A run would have to ask their banks before it ends.
