# No put succeeded while the third domain had only a dead disk

**Found by** a model that tested the tables.

**How it showed.** The one disk of the third domain gave I/O errors, and its worker lived on. Every put waited until that worker was killed.

**Cause.** A domain counted for as long as it had a live worker with a folder.

**Fix.** A worker tells its bank that it has given its disk up. Such a disk [does not stay](../disk-conditions.md).

**Test.** `a_domain_whose_disks_are_all_given_up_counts_as_gone`.

**Cost.** Puts still wait for the 15 s until the disk is given up.

**Still open.** A model that checked a record of requests found that [a read-only disk](../../known/operator/read_only_disk_refuses_all_puts.py) passes the probe, and so has every put refused.
To fail the probe would give up copies that can still be read, which may be the last. It needs a new condition, for a disk that is a source but no target.
