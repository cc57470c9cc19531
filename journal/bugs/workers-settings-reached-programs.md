# A worker's ignored signal and limit on files reached its programs

**What happened.** With SIGCHLD ignored, each child of a task seemed to succeed. Under `ulimit -f`, a large placeholder killed the worker at each try.

**What found it.** A model that tested the system against its surroundings. A model that tested the clients found the second case.

**The cause.** Both are inherited.

**The fix.** A worker with provers handles SIGCHLD as usual. A placeholder over the limit is a link.

**Regression tests.** `test_a_task_sees_its_childs_failure_though_its_worker_was_to_ignore_children` and `test_a_placeholder_over_the_limit_on_files_kills_no_worker`.
