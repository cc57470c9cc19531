# A Python job waited in silence for a worker that could not come

**What happened.** A job never ended if a task imported another inside its body, if its script was saved before a `LocalCluster`'s workers restarted, if it was submitted
before any worker had joined, or under Slurm with `--python`.

**The cause.** A worker names its tasks as it starts, and so lacked the late one. Restarted workers imported the edited file. Without workers that run tasks, the client
had to guess whether to ship.

**The fix.** Shipped programs and a `LocalCluster`'s workers also import the modules with tasks that their tasks may import, and a shipped task that is later still is refused
at `spawn`. A `LocalCluster` hands its workers the texts that its program loaded. `submit` waits for a first worker, and `up --slurm` says in `cluster/env`
whether its workers allow programs. In any other case `wait` and `run` warn after 5 s.

**The test.** `test_a_task_may_import_another_inside_its_body`, `test_a_script_runs_what_it_has_imported_whatever_is_saved_later`,
`test_a_job_that_comes_before_any_worker_runs`, `test_a_job_is_not_shipped_to_workers_that_will_not_take_it`, `test_a_wait_tells_of_a_task_that_no_worker_has`.

**What it cost.** Without any worker, `submit` takes up to the client's `timeout`, and then warns. A long wait asks for the cluster's status every 5 s.

**Workers that came after that `timeout`** and only allowed programs still never got the job, as the review of that fix found. For a while `submit` raised instead of guessing. A tester of the fix found that this refused
every job of a cluster whose workers are started only once a task waits, or are all away for 15 s. So it warns again, and does not ship. `run`, whose job nobody else knows, replaces that with a shipped one if such workers come.
A job of `submit` cannot be replaced, since its verdict must not change, so that is a known issue. The tests are `test_a_job_is_accepted_for_workers_that_come_only_once_a_task_waits` and `test_a_run_ends_whichever_workers_come_after_it_has_begun`.

**Its submitter no longer waits for ever.** If for 5 s there are workers that allow programs, and none that has the task, `wait` and `results` raise, and say what to do. The job stays, for a worker that may yet come.
The test is `test_a_wait_ends_whichever_workers_come_after_a_submit`. The job itself still waits. Its program cannot be put beforehand, since tables are saved on workers, and a task has one type, so
no bank could give it to either kind of worker. To cancel it and submit another would show watchers a false verdict, and lose the job if the client died in between.
