# `on_failure` ended at a checkpoint, and nothing said so

**Found by** a model that ran a first user's searches. The job failed, and its replacement never ran.

**Cause.** A task that is given up runs once more to name its replacement. After a checkpoint that is the named task, which may never make the call.

**Fix.** The verdict says so, and what to do. To keep the old replacement would be wrong: it stands for the whole task, of which the checkpoint has counted a part.

**Test.** The job `unnamed` in `a_task_keeps_its_goal_its_tries_and_a_limit_that_cannot_double_anything`.
