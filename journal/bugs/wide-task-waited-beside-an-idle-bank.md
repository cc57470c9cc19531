# A wide task waited while another bank's worker was idle

**Found by** a model that tested the guards. Tasks of two slots waited for 35 s behind long ones.

**Cause.** Banks trade by their numbers of tasks. Three long tasks and a wide one on four slots are no surplus.

**Fix.** Each bank tells the others the most slots that are free on one of its workers. A leader logs one such vacancy at a time, and the next wide task that cannot start at once goes there.
A vacancy lapses after half a second, so that no task goes to a bank that has since gone down.
A task moves so only once. A model that tested the first version saw one bounce for ever between two banks whose idle workers knew another type.

**Cost.** A field in a message. While a wide task fills a worker and another bank has room, two small entries a second.

**Test.** `a_wide_task_leaves_a_busy_worker_for_an_idle_one_of_another_bank`.
