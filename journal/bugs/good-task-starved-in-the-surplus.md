# One good task waited in a bank's surplus while every worker ran poor ones

A queue was judged by the lowest priority among its best few tasks. That suits a worker, which soon runs a single good
task itself. But the surplus runs nothing, so a good task among poor ones there was never passed on.

- **Found by** `the_whole_cluster_works_on_the_best_tasks_first` on two busy cores: 8,070 poor tasks ran first, not 200.
  It failed in 4 of 24 further runs, and in none of 40 after the fix.
- **Fix:** the surplus is judged by its best task.
- **Regression test:** `one_good_task_among_poor_ones_in_the_surplus_is_wished_for`, in `crates/bank`.
