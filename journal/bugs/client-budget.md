# A client kept 16 GiB of tables, whatever its container allowed

**Found by** reading.

**Cause.** Its memory budget was a constant, and idle copies go only when the budget is full. So a client that read many tables, one at a time, could be killed for lack of memory.

**Fix.** The budget is at most half of what its machine, or any control group above it, has in all. A worker's default now looks at all those groups too, and not only at the topmost that it can see.

A tester of the fix found that a client with a small `/var/tmp` was then refused 480 MB in a container of 1 GB. What its disk cannot take now stays in the memory that is left.

**Tests.** `a_client_without_a_disk_keeps_a_table_in_whatever_memory_is_left`, `a_client_keeps_tables_in_at_most_half_of_its_memory`, and `every_group_above_a_process_counts…` in `crates/store`.

**Cost.** A client that maps more than that at once uses its disk, if it has one.
