# `stop` passed its check for room, and the next start had none

**Found by** a model that tested the operator's tools.

**Cause.** Each replica compared its own need with all that was free, though all of `up` share one disk.

**Fix.** Replicas name their file system by the kernel's boot id and the device, and `stop` adds up the needs of each.

**Cost.** Machines that share a network file system are still counted apart.

**Test.** `replicas_that_share_a_file_system_need_room_for_all_of_them`.
