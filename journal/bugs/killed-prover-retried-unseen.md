# A prover that was always killed was retried for ever, unseen

**What happened.** A prover that the kernel kills is not charged to its task, which is right: the machine may be at fault. But nothing counted such runs. One task was tried 285 times in 30 s, and `explain` named no suspect.
The same went for every run that is excused: a prover that cannot start, no room for a table, a stalled transfer.

**What found it.** An outside check of the documents' promises.

**The fix.** The bank counts a task's hindered runs, and says the count when it delivers the task. A count on the worker would not do, since each try goes to another. From the fourth try on, the worker keeps the task for 0.25 to 2 s before it hands it back
([`backoff.rs`](../../crates/worker/src/backoff.rs)), without a slot. A much longer wait would break P5 when the trouble ends. Waiting at the bank would have been a new place for a task to be, with its own cancels, audits and timers. `status`, `explain` and the page name
the worst such task of each job, with its last error, as a wait.

**Regression tests.** `sim/tests/backoff.rs`, and `a_prover_that_is_always_killed_is_tried_ever_less_often_and_named`.
