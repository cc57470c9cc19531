# Millions of open scopes delayed the verdict after a cancellation

**Found by** a tester of the core.

**How it showed.** A scope around 2 million small ones was cancelled, and nothing ran for 9 to 12 s. The leader stalled for up to 330 ms.

**Cause.** Each entry took a few thousand members out of the queue, and then went on through all of its other levels. And the job's account closed only after those of all the dropped scopes.

**Fix.** The search ends when it has enough. Continuations are dropped before members, and a scope that has lost its continuation closes among the tables, for which no verdict waits. Nothing ran for 3.1 s.

**Not fixed.** If it is the job that is cancelled, each scope is still dropped by itself while nothing runs. That took 5 to 6 s for 2 million on a busy machine, as it did before.
We then tried to drop all continuations before the members on disk, so that no scope closes meanwhile: 8.3 s against 9.7 to 11.1 for 2.5 million at a load of 160, which is no cure, and was not kept. The time is spread
over look-ups in the scopes, the ledger and the queue. A cure would settle the job's credit from sums, as on disk. But the shares of continuations and queued tasks are split in place, and any use of one that was settled could end a job early.

**Tests.** `a_verdict_does_not_wait_for_the_many_scopes_that_a_cancellation_has_dropped_to_close` and `members_of_many_scopes_are_taken_without_a_look_at_the_rest`.

**Cost.** A table may be freed some seconds later, behind millions of such scopes.
