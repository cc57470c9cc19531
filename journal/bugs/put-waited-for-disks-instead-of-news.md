# A new worker's put waited for the disks, where it lacked only news

**Found by** a model that ran the whole suite. `a_table_that_cannot_be_saved_counts_for_nothing_and_stops_no_other_job` hung, and did so in 15 of 160 further runs, ten at a time.

**How it showed.** A task put 256 KiB and then five bytes, on a cluster that had just started and whose other disks were stopped. The second put never returned, though both tables were far below the 2 MiB that may be unsaved.

**Cause.** That allowance is a part of what the fleet's disks can take, so it rests on a figure in the bank's news. The leader works that out once a tick, and tells a worker at most every 140 ms. It delivers tasks at once.
Until then the worker assumed an eighth, which the first table filled exactly. A put that does not fit saves its table itself, and does not look at the allowance again.

| option | |
|---|---|
| Have the test wait for the news, as [unreleased work](../unreleased/README.md) did | Nothing shows from outside that it has come. And users' first tasks would still wait for disks, for no reason that the manual gives. |
| Put the figure in the welcome | The bank would count all of the fleet's domains at every join. |
| Assume the whole allowance | 4,000 workers that start together could leave more unsaved than the disks take in 5 s. |
| **A put that does not fit waits for the first news** | Chosen. It waits for its id from the same leader anyway. |

**Cost.** Up to two rounds of news, once in a worker's life, and only for a put that would have waited for three disks.

**We did not see that hang ourselves.** The old code passed 260 runs of 260 here, less optimised and on a crowded machine, and the new one 160 of 160. So the cause is inferred, and only the unit test shows it.

**Test.** `a_put_before_the_first_news_waits_for_that_and_not_for_the_disks`. The test that hung is unchanged. The one after it tried five times until it passed, and now tries once.
So changed, it failed once in 100 runs at a load of 130 on 32 cores, probably since a loan is taken back after a second. It runs with the timed tests, on a quiet machine.
