# Answers waited behind the list of all of a disk's tables

**Found by** the black-box check's `tail-cancel`, on an overloaded machine. The cause was found by reading.

**How it showed.** Beside 450,000 live tables, and with no fault, a short job's put waited over 4 s for its home. A verdict had taken 4.5 s about 13 s earlier.

**Cause.** A home sweeps its catalog a little at a time, but told the disks what it expects of them only at the end, all at once. That is about 55 bytes for each copy, so 37 MB from each of two homes, every 15 s.
Answers, receipts and deliveries waited behind it on the workers' links, and each store went through its list before it took any answer.

**Fix.** Each step of a sweep sends its own part.

**Test.** `a_disk_is_told_what_to_expect_a_little_at_a_time` in `crates/catalog`. The stall itself was seen only at a load average of 270, and not again with or without the fix.

**Cost.** A worker gets up to 20 small messages a second during a sweep, where it got one for each 8,192 tables.
