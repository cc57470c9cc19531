# One rolling restart filled the disks

**Found by** a model that tested the tables.

**How it showed.** Six workers with half-full disks were each restarted by SIGTERM. Every table then had six copies, and a job's puts waited for as long as the old tables lived.

**Cause.** A leaving worker's copies are replaced. It came back with its folder, and only a free deleted a sound copy.

**Fix.** A disk that lacks room deletes [the copies that their tables can do without](../surplus-copies.md).

**Tests.** `surplus_copies_make_way_for_a_put`, `disks_that_all_lack_room_leave_one_copy_in_each_domain`, the model in `models/src/surplus.rs`, and `allback-sim --turnover`.

**Cost.** Two new messages. A full disk lists its tables once more in each 7 s.
