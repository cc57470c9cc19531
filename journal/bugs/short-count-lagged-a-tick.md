# Just after a worker had left, none of its tables was counted as short

**Found by** running the reproduction of [another bug](inherited-tables-not-short.md) again after its fix.

**How it showed.** A script stopped a worker, waited for its exit, and asked `status`. That counted no table as short, so the script went on to the next failure domain.

**Cause.** A leader reads its list of disks once a tick, and other banks hear of it later still.

**Fix.** The worker's bank counts at least one from the moment it has left until 2 s after it has told the others.

**Test.** `no_status_that_lacks_a_worker_misses_that_its_tables_are_short`.

**Cost.** For 2 s, `status` can count one table that is not short, or not there.
