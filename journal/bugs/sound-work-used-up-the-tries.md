# A long task's sound work used up its tries

**Found by** a model that ran a first user's searches. A task erred once, worked for 30 s with checkpoints, and failed its job 0.6 s into an outage.

**Cause.** All the time between two errors counted toward the span of the tries, and the span was fixed at the first judgement.

**Fix.** A checkpoint that names another task than the one that ran is progress. Only the pause before that run and the time after the checkpoint count, and the job is asked anew for the span.

| what lost | why |
|---|---|
| Renew the tries at each checkpoint | A task that saves a timestamp and then errs would be tried for ever. |
| Count none of that time | The same. |
| Leave out the time after the checkpoint too | The first version. A model that tested it saw a task that saved a seed, worked and erred go on for hundreds of tries. |
| Compare only the payloads | The first version too. It missed progress that is in a table. |
| Count it like a wait in a queue, which may double the span | Eleven passing errors in a day would use up the ten minutes. |

**Cost.** A task that works for seconds, saves something new and errs, over and over, gets hundreds of tries.

**Tests.** `sound_work_after_an_early_error_does_not_use_up_a_tasks_tries`, and `a_task_that_errs_after_each_new_checkpoint_is_soon_given_up`.
