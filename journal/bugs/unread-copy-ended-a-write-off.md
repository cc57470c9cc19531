# A damaged copy that nobody had read ended a write-off

**Found by** reading [an earlier fix](written-off-table-stays-lost.md).

**How it showed.** In a test on real stores: a table whose copies were all damaged was back within two audits of its write-off, so readers would have waited for ever. That takes a worker that does not know of the damage, as after a restart on a disk that could take no note of it.

**Cause.** An audit lists files, and reads none.

**Fix.** Home has such a copy read to its end. Only that answer, given twice, ends the write-off.

**Cost.** Two messages, and two reads of each copy that comes back.

**Test.** `only_a_sound_copy_ends_a_write_off_even_if_its_worker_knows_of_no_damage`.
