# A worker that was short of cores started a thread for every slot

**What happened.** On busy cores, tasks that pause seem slow, so the worker wanted a thread for each. New threads were just as slow to
arrive, so it went on starting them: up to 996 for 1,000 slots, where a handful would do.

**What found it.** `thousands_of_tasks_wait_at_once_on_a_few_threads`, run beside a build. With 12 busy loops on its 4 cores it failed
8 times in 12.

**The fix.** No thread starts while two have yet to look for work. In turns with those runs, it then failed 0 times in 12.

**The test.** `threads_start_no_faster_than_they_arrive`, in `crates/allback/src/worker/idle_list.rs`.
