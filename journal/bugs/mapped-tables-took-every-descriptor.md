# Mapped tables took every file descriptor

**Found by** reading, and then shown with a prover that mapped 300 tables of 300 KB on a worker that could open 200 files.

**How it showed.** The job never ended. Its task was told that there was no room, and ran again without blame, for ever.

**Cause.** Every copy of over 256 KiB was a file, so that other processes could share it.

**Fix.** Once three quarters of the descriptors are in use, a worker adopts no copy, and makes new ones in private memory. They count toward the machine's budget as before.

A tester of the fix found that copies on disk still took them all, and 5 of 6 such jobs hung: each opens two files and closes the lower, and only the lowest free descriptor was looked at. Now the second is.

**Tests.** `reading::copies_on_disk_leave_a_worker_some_descriptors`, and `cache::a_copy_needs_no_descriptor_when_few_are_left_and_still_counts` in `crates/store`.

**Cost.** Only then: each worker fetches such a table for itself, and writes it to a temporary file for a prover.
