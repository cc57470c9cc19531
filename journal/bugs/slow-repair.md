# A slow repair began again for ever, and slow disks served nobody

**Found by** a review of f82361c.

**How it showed.** At 5 MB/s the last copy of a table of 100 MB was never repaired. On disks of 5 MB/s, 48 readers timed each other out, and no table arrived.

**Cause.** Both had a deadline. Home gave a repair 5 s and a second for each 10 MB, and then named another disk. A read had 1.5 or 2 s, counting its wait for a turn.

**Fix.** The source answers each repeat of the order with `Repairing`, which gives it 5 s more, and it finishes a running copy even if a new leader names another disk. A transfer already fails when its peer is silent, and the receiver
now refuses a repair once its disk has hung for 15 s. A read waits for its turn for as long as others end, and may take four times as long as the slowest of late.

**Tests.** `keeping::a_slow_repair_ends_though_leaders_change`, `a_repair_lasts_for_as_long_as_its_source_says…` in `crates/catalog/tests`, and `drive::a_read_waits_behind_others…`.

**Cost.** A repair to a disk that begins to hang is given up after 15 s, not 5. A reader leaves its own hung disk after 2 s, not 1.5.
