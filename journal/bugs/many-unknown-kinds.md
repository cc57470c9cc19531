# Tasks of many unknown types stopped a bank

**Found by** a tester of the operator's tools.

**How it showed.** A prover put its goal where the type belongs, in 200,000 children. Other jobs of 10 tasks then took 6 s, and `cancel` stopped the bank for good. A client did the same with 100,000 clean-up tasks, which no command drops.

**Cause.** Each kind that was not common had a queue of its own, and every entry visits every queue many times. A cancellation searched them all for each task.

**Fix.** Kinds that no worker of any bank knows get queues only until there are 64 more than the cluster has types. The rest share one, which goes to disk and is cancelled like any other. When a worker brings a new type, that queue is
displaced, and so sorted anew a part at a time. Not chosen: a limit on such kinds, which would fail a job that only waits for its workers.

**Tests.** `tasks_of_many_unknown_kinds_share_a_queue_...` and `a_task_among_many_of_unknown_kinds_finds_a_worker_...` in `crates/bank/src/bank/limit_stories.rs`.

**Cost.** A bank's snapshot has two new fields. Of a job's tasks in the shared queue, `status` and `explain` name one, and do not count the others.

A tester of the fix found an older bug: [a frontier of hundreds of known types](frontier-stayed-in-memory.md) stayed in memory if not all workers knew them.
