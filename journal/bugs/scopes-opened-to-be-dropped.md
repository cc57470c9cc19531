# A wide task's scopes were opened only to be dropped

**Found by** a tester of the core.

**How it showed.** A task had 12 million children in scopes of 100, and the first cancelled the scope around them all. Nothing ran for 11 s. With one of 20 tables for each child it was 5 s.

**Cause.** Children could be dropped unread only if none opened a scope and all had the same tables. So each scope was opened, and its members were queued and then taken out again.

**Fix.** No scope is opened in a cancelled job or scope: its members stay where their continuation is, and are dropped like it. So a batch has its sums whenever those are few. The first case now takes 0.3 s.

**Not fixed.** Children that have reached the queue's memory before the cancellation, and those that each have a table of their own, are still dropped one by one.

**Test.** `a_wide_tasks_children_are_dropped_unread_though_they_open_scopes_and_differ_in_their_tables`.

**Cost.** Sums are now made for more batches, and take up to about 4 bytes for each child.
