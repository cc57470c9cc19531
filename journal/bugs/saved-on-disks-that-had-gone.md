# A table counted as saved on disks that had gone

**Found by** a model that tested early puts, and one that tested copies, by replacing a disk during a slow save.

**How it showed.** A flush returned with one copy. A job was `done`, and its result was lost with one domain. A client's put returned with spot copies only, and its pinned table went with those machines.

**Cause.** A put of over 2 s recorded its copies as they were first made, and checked them afterwards. That first record already made an escrow firm. The check then took any three live disks, in whatever domains.
If a client made further copies, home took them for hearsay, and yet answered that they were on record.

**Fix.** [One test at the table's home](../saved.md), without which a table gets no digest. Home has a client's later copies read by their workers, and answers once they are on record. That page has the costs.

A model that tested this fix found that a put went on reporting a copy that was lost while home was down. It now asks its disks again every 2 s. A report that waits in a paused leader's socket can still be read before the news of a disk's death.

**Tests.** `a_put_replaces_a_copy_that_is_lost_while_its_home_does_not_answer`, `copies_on_disks_that_have_gone_do_not_save_a_table` and the others in `catalog/tests/placer/saved.rs`, `a_put_replaces_a_copy_whose_disk_has_gone_or_come_back_without_it_before_anything_counts`, the simulator's `--swaps`, and the scenario `escrows-swapped-disks`.
