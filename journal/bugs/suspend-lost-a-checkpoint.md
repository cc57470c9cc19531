# `suspend` lost a checkpoint that had returned

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A worker was paused for half a second as `suspend --grace 0s` began. Checkpoint 32 returned, and after the resume a run began at 31. A `flush` could be lost in the same way.

**Cause.** Only a worker that has heard of the pause keeps its commits back. The bank took a late one after it had copied its part, and the job ended with the older copy.

**Fix.** Word of the pause always precedes such a commit's receipt. So the worker now answers a flush or a checkpoint only once the job is no longer frozen, and says that it was cancelled if the job has ended.
A bank that hears of a removal also keeps the pause until the home lets go. Before, it went on at once, while the home could still end the job.

| option | |
|---|---|
| A late commit spoils the cut | That news can cross the order to end the job. |
| The bank waits until each worker has heard | One paused worker holds up every `suspend` for a lease, when the notice may be short. |
| The bank keeps the receipt back | It stops that worker's other jobs too. |
| **The worker keeps the answer back** | Chosen. No message changes. |

**Cost.** Such a run waits for the end of the pause, as its next checkpoint would have. A run that is abandoned while its commit is under way now always hears that it was cancelled.

**Tests.** `progress_that_a_copy_may_lack_is_confirmed_only_if_its_job_goes_on` and the two after it in `crates/worker/tests/waits.rs`, and `a_job_that_its_home_may_still_end_stands_though_a_removal_has_begun`.
