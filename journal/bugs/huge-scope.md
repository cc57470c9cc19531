# Nothing ran while the members of a huge scope went to the bank

**How it showed.** One task opened a scope of 10 to 20 million members, or of 1,000 large ones. After it had returned, no task ran for 7 to 14 s. With large members the leader then served nobody for up to a second.

**Found by** the review of f82361c.

**Cause.** A run sends its children ahead, and waits for that, after every 8 MiB. It did not inside a scope, since the continuation comes first and says how many members follow, and since an error must undo them.
So all of them set out when the run had ended. The same went for millions of small scopes of one task. And the bank counted the members that it placed in one entry, but not their size.

**Fix.** Members go ahead like any children. If its continuation has gone, a scope ends with a word to the bank: how many members it has, or that they are undone. Placing is charged by size too.

**Tests.** `members_go_ahead_while_their_scope_is_filled_and_are_undone_if_it_is_not` in `end_to_end/early_results.rs`, and `the_large_members_of_a_scope_are_placed_a_few_in_each_entry` in `limit_stories.rs`.

**Cost.** A commit has one more field. A scope that spans a mark of 8 MiB waits for one more commit. Inside a scope, `spawn` may now wait for the bank, and for the save of the members' tables.

## A scope that was undone cost a gigabyte

**Found by** the black-box check. Its `Glut` fills a scope until it is refused, at 1 GiB. That had taken no time, and now took 35 to 56 s, so `hostile-calm` and `hostile-faults` ended before they had tried every kind of job.

**Cause.** Not the window: a commit carries about 1 MiB of children whatever that is, and the cores were busy. Three replicas logged the gigabyte, kept it, and wrote it into snapshots of up to 1.7 GB that nearly filled their disks, only to drop it all.

**Fix.** Once a run has sent 32 MiB ahead, the members of its open scopes stay on the worker. They go when the outermost is filled, and `scope` waits for that, so the run still ends with nothing large left to send.
A prover's all go at once as before, since it would not wait for its `end`, and it cannot undo a scope.

**Test.** `the_bulk_of_a_huge_scope_goes_to_the_bank_only_once_it_is_filled_but_before_its_run_ends`.

**Cost.** A worker again has up to 1 GiB in memory for such a run, as at f82361c. A scope that is kept is no faster than it was.
