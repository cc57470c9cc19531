# An explanation crashed the first bank's leaders in turn

**Found by** a review of f82361c.

**How it showed.** With no fault: a task at another bank emitted 64 KiB and went on running. The status page explains every running job, and asked each new leader again.

**Cause.** Results that are sent ahead wait at the first bank under their worker's id, and `explain` looked that up among the bank's own workers.

**Fix.** A worker that the bank does not have is named by its id alone. The other queries were read for the like, and index nothing by what they are given.

**Tests.** `results_that_another_banks_worker_has_sent_ahead_are_explained`, in `two_bank_stories.rs`. No client of the simulator had ever asked for an explanation. Now
its checker puts every query to a leader after one entry in 24, which crashed 87 of the first 400 seeds.

**Cost.** None.
