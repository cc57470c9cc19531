# Sticky keys strayed in an election, and their backlogs stayed behind

**Found** by a model that tested pools, sticky keys and owners on real processes. At each change of a leader, the keys of a healthy bank ran elsewhere. After a worker's restart, 9 of 16 keys ran on two workers.

**Cause.** A route closes whenever either bank elects a leader, and a closed route had no keys. Tasks that had a seat were never placed anew when a route opened. A seat also lapsed an hour after its last task was placed, even while its backlog ran.

**Fix.** A bank keeps its keys for 2 s after its route has closed, and their tasks wait, so they start that much later if it is really gone. When another bank comes to run something new, all seated tasks are placed anew, within the budget of each entry. Workers give back theirs when a route opens. A delivery counts as a use of the key.

**Test.** `no_key_moves_while_a_bank_changes_its_leader`, `tasks_that_wait_follow_their_keys_to_another_bank_that_gets_a_worker` and `a_key_stays_for_as_long_as_its_backlog_runs`.
