# A task that waited while it filled a scope left that scope empty

**Found by** a tester of the clients.

**How it showed.** With `after_delay` or `after` among a scope's members, the continuation ran without those that were spawned after the wait. The job was `done`, with a sum of 0 for 3.

**Cause.** Those calls return at once, so `scope` closed, and the rest of the task ran outside it.

**Fix.** They are an error there, as `flush` is.

**Test.** `pauses::a_task_cannot_wait_while_it_fills_a_scope`.

**Cost.** A task that did this, and spawned no member afterwards, must now make its call after `scope`.
