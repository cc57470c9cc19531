# Mapped tables took every file descriptor

**Found by** reading, and then shown with a prover that mapped 300 tables of 300 KB on a worker that could open 200 files.

**How it showed.** The job never ended. Its task was told that there was no room, and ran again without blame, for ever.

**Cause.** Every copy of over 256 KiB was a file, so that other processes could share it.

**Fix.** Once three quarters of the descriptors are in use, a worker adopts no copy, and makes new ones in private memory. They count toward the machine's budget as before.

A tester of the fix found that copies on disk still took them all, and 5 of 6 such jobs hung: each opens two files and closes the lower, and only the lowest free descriptor was looked at. Now the second is.

**Tests.** `reading::copies_on_disk_leave_a_worker_some_descriptors`, and `cache::a_copy_needs_no_descriptor_when_few_are_left_and_still_counts` in `crates/store`.

**Cost.** Only then: each worker fetches such a table for itself, and writes it to a temporary file for a prover.

## Those copies then stayed in memory, beyond the budget

**Found by** the same tester: a task that mapped those 300 tables under a budget of 10 MB had most of them in memory.

**Fix.** They go to disk like any others. A mapping needs no descriptor, so the file is closed once it is filled. It has no name, so nobody can open it then, and it needs neither stamp nor lease.
It is locked and checked as before, but a chunk is read from it by a `write` of the mapping to a file in memory, so that an error of the disk fails that call and not the process.

**Test.** `reading::a_worker_that_maps_more_tables_than_it_may_open_files_keeps_to_its_budget`.

**Cost.** Two mappings for each such copy, and one more copying of each chunk that is checked. With under an eighth of its descriptors left, which no tables bring about, a worker still keeps copies in memory.

A tester of this fix found that the file in memory needs a descriptor itself. While a task had used up the rest, sound copies were taken for damaged, and the worker restarted.
`process_vm_readv` now does the copying then. The test is `a_want_of_descriptors_spoils_no_copy`.
