# A resume recorded copies whose disks had gone

**Found by** reading the code. The test then showed it.

**Cause.** An errand reported its tables' copies only once the last was saved. A disk could be lost, or be released, in between.

**Fix.** It keeps the bytes until its end, and then checks each table that has taken over 2 s, as `finish_put` does.

**Cost.** Two more questions to home for each such table.

**Test.** `an_import_replaces_a_copy_whose_disk_has_gone_before_its_end`.
