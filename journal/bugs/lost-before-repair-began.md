# A table was lost before its repair began

**What happened.** Its three disks were destroyed 5 s apart, and each was replaced at once. The second was fenced at 7.5 s. The sweep
noticed up to 4 s later, and a last copy then had a grace of 5 s, and waited for another sweep. The third disk went at 10 s.

**What found it.** An outside test.

**The fix.** A change of the roster starts a search of the catalog at the next tick. A last copy has no grace. Nor has a disk in whose
failure domain a new disk has appeared, since it is not coming back. Other disks get 10 s, not 45. The same delay hid in three more
places: an order that was lost, that failed, or whose disk died meanwhile blocked its table for up to 53 s. Orders are now repeated
each second, failures are reported, and an order ends with either of its workers.

**Regression tests.** `a_table_outlives_its_three_disks_when_they_are_lost_five_seconds_apart` in `crates/store/tests/tables/faults.rs`,
and those on repair in `crates/catalog/tests/placer.rs`.
