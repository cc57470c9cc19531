# `status` counted no table as short though a failure domain was gone

**Found by** a tester of the operator's tools.

**How it showed.** After a worker's reboot, its tables had two copies in its zone. When another zone went, `tables_short` stayed 0, which the fleet guide takes as leave to wipe the old disks.

**Cause.** The count was of live disks, and only repairs counted domains. So did the rule that lets a copy that was set aside be deleted.

**Fix.** All three count domains.

**Test.** `two_copies_in_one_domain_count_as_one` in `crates/catalog/tests`.

**Cost.** None. The count is still that of the last sweep, some seconds ago, and 0 until a new leader has made one.
