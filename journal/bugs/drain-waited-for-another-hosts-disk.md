# `drain --wait` waited for the disk of another host

**Found by** a model that tried to break [the one test for "saved"](../saved.md), which caused it.

**How it showed.** While the only lasting machine was dead, no host could be drained, not even one without a data folder. The command failed at its time limit.

**Cause.** A dead worker's folder may be on the host that is to be wiped, and nothing said where it was. So every table with such a disk on record was judged. Those had always been, but a table in one domain used to pass.

**Fix.** A bank remembers the host of each disk whose worker has gone, for the last 1,024. The command asks all banks, and tells the tables' homes which disks are known to be on other hosts only. Any other may still be on this one.
So a drain in a fleet with steady deaths no longer has the tables of every dead disk read whole either.

A host whose own copies would be left in one domain still waits, as its workers do.

**Cost.** One more question to each bank in each round of the wait. The bank's state has a new list, which is empty after an upgrade.

**Tests.** `drain_does_not_wait_for_the_tables_of_dead_workers_on_other_hosts`, beside `drain_fails_if_a_dead_worker_of_its_host_may_have_the_only_copies`, which is unchanged.
