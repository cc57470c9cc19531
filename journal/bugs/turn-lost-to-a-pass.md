# A job lost its turn whenever its only task could not be passed

**Found by** `allback-sim --hostile --seed 163` at 251b708e. An honest job's only task, which needed both slots of the only worker, waited at the bank for over 4 s. More than a dozen tasks of other jobs left the same queue meanwhile.

**Cause:** the worker had no task of that job, so mixing kept asking the bank to pass one. The bank took the task, found that it was large, and pushed it back. With that the job left the queue's turns and entered them again, and [a newcomer waits for nearly a whole round](../small-jobs.md#a-worker-that-lasts-for-one-task). That happened more often than a round ended. A task of a type that the worker did not know could starve in the same way.

**Fix:** `ReadyQueue::pop_if` looks at the task and puts it back in one change of the queue, so the turns never hear of it. The search for an untried task uses it too. To skip the queues of large tasks would have left the case of unknown types.

**Test:** `a_job_keeps_its_turn_when_its_only_task_cannot_be_passed`.
