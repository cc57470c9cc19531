# Each new leader restarted the grace before a repair

**What happened.** Only the leader knew since when a disk had been absent. A bank whose leader died more often than every
45 s never replaced a destroyed disk's copies, so tables lost their slack just when faults were frequent.

**What found it.** Reading the repair code against the fault plan of the large runs.

**The fix.** After each sweep of the catalog, the leader logs for how long each absent disk has been waited for, until
that reaches the grace. Its successor adds to that. They are durations, so no two clocks are compared. A term too short
for one sweep (4 s) adds nothing.

**Regression test.** The grace is [now gone](../repair-at-once.md). `a_new_leader_repairs_as_soon_as_it_has_heard_of_all_disks` in `crates/catalog/tests/placer.rs`.
