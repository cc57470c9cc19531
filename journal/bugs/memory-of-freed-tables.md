# A worker kept the memory of a million freed tables

**Found by** the black-box check, in `tail-cancel` with seed 775410: 109 MiB stayed resident, where the worker had begun with 17.

**Cause.** The allocator, and no map. After 300,000 tables a worker had 8 MiB in use, and 82 MiB on glibc's free lists. We asked glibc to give pages back whenever the index of packs shrank.
That is last when tens of thousands of copies may be left, and those pin most of the pages.

**Fix.** The audit asks, when a node's tables have fallen by half from at least 4,096, and once more at the next.

**Test.** The unit test in `ebb.rs` covers only when it asks.

**Cost.** A few more calls of `malloc_trim`, on a thread of their own. A node that has only references to the tables, and neither copies nor cached bytes, still keeps that memory for its next ones.
