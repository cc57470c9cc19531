# With many tables, none was counted as short for 13 s after a worker had gone

**Found by** a tester of the operator's tools.

**How it showed.** A worker with 125,751 of 250,500 tables was stopped, and `tables_short` stayed 0 for 13 s. Operators go by that zero to stop the next one.

**Cause.** The count changed only at the end of a sweep, which takes 50 s for each million tables.

**Fix.** A sweep also counts how many tables rely on each disk, and new copies are added to that. Those of a disk that has gone since count as short at once.

**Test.** `tables_count_as_short_as_soon_as_their_disk_has_left`.

**Cost.** Until the next sweep the count may be too high, as for tables that have a spare copy or were freed.
