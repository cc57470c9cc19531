# A checkpoint without effects ended a time limit

**Found by** a model that checked a record of clients' requests. It took an earlier flush of a megabyte.

**Cause.** The run remembered that children had gone ahead, though the flush had taken them all.

**Fix.** A checkpoint asks whether any are still ahead, or the run has emitted since its last checkpoint. It costs nothing. The first version asked whether it had ever emitted, which a reading of the code showed to be too much.

**Test.** The job `flushed` in `a_task_keeps_its_goal_its_tries_and_a_limit_that_cannot_double_anything`.
