# One read error deleted a sound copy, and a dead disk was never repaired

**Found by** a review of f82361c.

**How it showed.** Storage failed reads for 2 s, and all three copies of a table were deleted. And when a disk died under a running worker, its large copies counted as sound for ever.

**Cause.** The only way to stop counting a copy was to delete it. So any error deleted it, and on a disk that refused deletions it went on counting. A start, and the reclaiming of packs, took `EIO` and a missing file for garbage too.

**Fix.** A copy that gives any error is set aside (`store/src/standing.rs`). It is reported lost, tried again after 1 to 30 s, and deleted only when it is overwritten or freed, or home has enough live copies without it.
A pack that cannot be read to its end is tried again, and nothing in it is deleted meanwhile. A worker also probes its folder every second, and after 15 s of failures reports all its copies lost.

**Tests.** In `crates/store/tests/tables/keeping.rs`: `copies_that_all_fail_for_a_while…`, `a_copy_that_can_be_neither_read_nor_deleted…` and `the_copies_of_a_disk_that_has_gone…`; and
`packs::tests::a_pack_that_cannot_be_read_at_a_start…`.

**Cost.** A damaged copy takes up room until it is replaced. A pack in which a sector is bad for good at a start gives back none of its 16 MiB.
