# Small tables were lost beside idle machines

**Found by** the end-to-end test of `bench weather --kinds churn`, which hung now and then, and a model that traced it.

**How it showed.** Machines that died at 0, 8 and 9.5 s took tables of one byte with them. The test's seed destroys three of six machines within 1.4 s.

**Cause.** The first repair came 12.5 s after a death: 2.5 s until the fence, and 10 s of grace.

**Fix.** A table of up to 8 MiB is repaired as soon as a worker's link has closed. So is a larger one that has copies in only one other domain. See [the decision](../disk-conditions.md).

**Test.** `a_table_is_repaired_as_soon_as_a_worker_has_hung_up_or_is_fenced`. Large tables [no longer wait either](../repair-at-once.md).

**Cost.** A worker that crashes and comes back finds its small tables copied.
