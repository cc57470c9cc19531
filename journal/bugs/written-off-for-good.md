# A disk that came back stayed written off

**Found by** a tester of the operator's tools.

**How it showed.** Three disks were written off, came back, and took new tables. From then on, any moment in which their workers joined anew failed jobs with "table 0.460 is lost".

**Cause.** The list of written-off disks only grew, and a read gave up as soon as no copy was on a live worker.

**Fix.** A bank takes a disk off its own list once that disk has saved a copy that was placed after the write-off, or has audited its copies there twice, 3 s apart. Our first try believed any sign of life, and in the simulator a late one from before the loss undid the write-off. The first bank notes when each disk was last written off, so that this can be done again.

**Test.** `a_disk_that_has_come_back_is_waited_for_until_it_is_written_off_again` and `a_copy_shows_that_its_disk_is_back…` in `crates/catalog/tests`.

**Cost.** One more field in the protocol and in snapshots. Until then, a disk that is back still counts as written off.
