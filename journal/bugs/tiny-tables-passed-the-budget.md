# Tiny tables took twenty times the disk budget

**Found by** a model that tested the tables.

**How it showed.** 5,000 tables of 8 bytes took 20 MB under a `--disk-budget` of 1 MB.

**Cause.** A copy in a pack counted for its bytes, but takes whole blocks of 4 KiB.

**Fix.** It counts for those blocks, in the budget and in `status`.

**Test.** `tiny_tables_take_no_more_than_the_disk_budget`.

**Cost.** A budget holds fewer tiny tables.
