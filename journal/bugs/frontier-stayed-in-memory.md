# A frontier that would have fitted on disk failed its job

**Found by** a model that tested the banks, and by a tester of [another fix](many-unknown-kinds.md).

| a job failed for `--frontier-mb` when | cause | fix |
|---|---|---|
| it searched breadth first on four workers, though not on one | Each worker kept 16,384 tasks of any size. | The bank divides a quarter of the limit among its workers, up to 32 MiB each. |
| its small tasks ran out, and 800 large ones waited on disk | A worker asked for 4,096, and one entry read them all. | A worker is given up to half of its part. An entry hands out 32 MiB to fill queues. |
| its tasks had 400 types, or belonged to hundreds of jobs | Each queue was too small for a file. | From half of the limit on, queues of 8 KiB go to disk, many in one entry. |

**Tests.** `large_tasks_do_not_pile_up_on_workers…`, `a_worker_that_asks_for_thousands_of_tasks_gets_few_if_they_are_large` and `the_tasks_of_very_many_small_jobs_go_to_disk`.

**Cost.** Large tasks travel to the bank and back sooner, and a keyed task goes elsewhere if its worker has no room. Each small file counts 1 MiB toward `--frontier-disk-mb`. The protocol has changed.
