# No put succeeded while the third domain had only a dead disk

**Found by** a model that tested the tables.

**How it showed.** The one disk of the third domain gave I/O errors, and its worker lived on. Every put waited until that worker was killed.

**Cause.** A domain counted for as long as it had a live worker with a folder.

**Fix.** A worker tells its bank that it has given its disk up. Such a disk [does not stay](../disk-conditions.md).

**Test.** `a_domain_whose_disks_are_all_given_up_counts_as_gone`.

**Cost.** Puts still wait for the 15 s until the disk is given up.

**Later,** [a read-only disk](read-only-disk-refused-all-puts.md) turned out to pass the probe.
