# A frontier that would have fitted on disk failed its job

**Found by** a model that tested the banks, and by a tester of [another fix](many-unknown-kinds.md).

| a job failed for `--frontier-mb` when | cause | fix |
|---|---|---|
| it searched breadth first on four workers, though not on one | Each worker kept 16,384 tasks of any size. | The bank divides a quarter of the limit among its workers, up to 32 MiB each. |
| its small tasks ran out, and 800 large ones waited on disk | A worker asked for 4,096, and one entry read them all. | A worker is given up to half of its part. An entry hands out 32 MiB to fill queues. |
| its tasks had 400 types, or belonged to hundreds of jobs | Each queue was too small for a file. | From half of the limit on, queues of 8 KiB go to disk, many in one entry. |

**Tests.** `large_tasks_do_not_pile_up_on_workers…`, `a_worker_that_asks_for_thousands_of_tasks_gets_few_if_they_are_large` and `the_tasks_of_very_many_small_jobs_go_to_disk`.

**Cost.** Large tasks travel to the bank and back sooner, and a keyed task goes elsewhere if its worker has no room. Each small file counts 1 MiB toward `--frontier-disk-mb`. The protocol has changed.

## Queues of under 8 KiB

1,200 jobs with four tasks of 1 KB each still failed at `--frontier-mb 4`, while ten jobs with the same tasks did not.

| option | |
|---|---|
| No least size for a file | Each file counts 1 MiB on disk. A job whose large tasks keep memory scarce would write a file for every second small task. |
| Many queues in one file | A file is freed, sifted and charged by its one owner. All three would need a second design. |
| **A least size of 2 KiB while smaller queues together take over three eighths of the limit** | Chosen, largest first. Any other frontier is stored as before. |

The rule is from 5ad6e15e, which gave it a command and a threshold of its own. Here it is one more condition where the queues are chosen.
We first had no least size at all. Tasks of 1 KB that came one at a time then got a file each, whose record takes 576 bytes, and five for each job still passed the limit.
A queue's best task and its records, about 1 KB, stay in memory in any design of this kind, so 4 MiB can hold only some thousands of jobs. The test is `a_frontier_in_thousands_of_tiny_queues_goes_to_disk_and_comes_back`.
