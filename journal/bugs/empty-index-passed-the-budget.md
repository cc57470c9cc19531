# A machine of 16 GB reported 29.7 GB of tables in memory

`bench` failed a correct run for that, with 50 workers to a machine. The budget was wrong, and not the report: a copy counts from when its room is reserved, though its pages come only as it is filled.

A worker that had waited a second for the lock of the [cache's index](../machine-cache.md) took its holder for paused, deleted the file, and carried what it had read to a new one. On a crowded
machine nobody was paused, but many waited that long. Whoever came to the new file first with nothing in hand found it empty, and took the whole budget to be free.

Now a lock is broken only if the index has not changed for a second, the new file is complete before it gets its name, and a worker that finds no index writes back what it last saw.
The test is `the_budget_holds_when_the_index_is_stuck_or_deleted`. With 50 workers on each of 16 four-core VMs, and a library that was a little over the budget of 2.15 GB, no machine had over 1.88 GB in eight runs.
