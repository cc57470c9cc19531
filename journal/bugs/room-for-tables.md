# Jobs hung or failed for want of room that was there

**Found by** a review of f82361c.

Each of these showed with real processes, and with no fault unless one is named.

| how it showed | cause | fix | test in `crates/store` |
|---|---|---|---|
| Twelve puts of 60 MB on three disks of 100 MB never ended. | Each kept its first copies while it waited for the rest, and a new try needed room again where it had one. | A put that is refused for room, with no other disk to go to, breaks off its running copies and tries again after a random pause. A disk that has a sound copy needs no room. | `saving::a_put_that_waits_for_room…`, `keeping::a_put_that_is_tried_again…` |
| An idle cached copy kept a put out for ever. | Idle copies made way only while they took more than was free. | They also do when a saved copy finds the disk full. | `small_disks::an_idle_cached_copy…` |
| A task that mapped between `start_put` and `finish_put` ran again for ever. | Its bytes counted against the budget until `finish_put`. | They count until they are saved. | `cache::a_put_that_has_been_saved…` |
| No table could be cached on a file system with whole-second times. | The stamp was compared to the nanosecond. | It may be cut down to what a file system keeps. | `files::a_stamp_is_known…` |
| 6,000 idle small copies, or 21,000 mapped ones, used up the descriptors. | The bound on small copies ignored the limit on files, and those beyond it became files. | Idle ones take at most a quarter of the descriptors, and those in use stay private. | `cache::small_copies_are_bounded…` |
| A task that fitted alone got `OverBudget` beside another. | After 2 s, a lack of room was taken for proof that it could never fit. | Only if nobody else holds any. | `cache::a_reader_that_fits_alone…` |
| A job failed when data disks were full for 5 s. | The writer fell back on the temporary folder, and was held to half of that. | It is held to half of the largest disk that it might have used. | `small_disks::a_writer_whose…` |
| A job failed when one machine's disk died under its provers. | They could read neither the cached table nor their shipped program, and the task was blamed. | A run that fails while either gives `EIO` is excused. | `programs::a_disk_that_fails…` in `crates/cli` |

Puts could still [hold room while they waited](puts-held-room.md).

**Cost.** Bytes that are saved, and wait for `finish_put`, no longer count against the memory budget. A task that can never fit, but is within the sum of both budgets, is told so only once it has a machine's cache to itself.

**A prover that mapped more small tables than its worker may open files** still ran again for ever, as the author of that fix saw by reading: the worker kept a file open for each, and so did Python.
Once half of the descriptors are in use, they now have names in a folder that goes with the task, and Python reads a table of up to 64 KiB instead of mapping it. A worker that is killed leaves the folder of an installed prover behind.
The tests are `provers::a_prover_maps_more_small_tables…` and `test_a_shipped_task_maps_more_small_tables…`.
