# `stop` passed its check for room, and the next start had none

**Found by** a model that tested the operator's tools.

**Cause.** Each replica compared its own need with all that was free, though all of `up` share one disk.

**First fix.** Replicas name their file system by the kernel's boot id and the device, and `stop` adds up the needs of each. We called the bug fixed, but it still showed in 3 runs of 10. Our test had put the answers into place by hand, and so skipped the code that takes them in.

**The other cause.** `stop` learns from a leader which cluster it is stopping. A follower that answered earlier counted as a stranger, but also as having answered. So it was neither awaited nor added up.
Each of three replicas needed 60 MB, and 75 MiB were free. The check passed only if the leader answered last, which it does in one run of three.

**Fix.** Once the cluster is known, the earlier answers are dropped, and those replicas are awaited again. Reading that code showed two more ways to leave a need out, and both now count as much as the leader's:
a follower that is behind reports a small state, and a seat that is still starting reports none. That seat is taken to share the disk of the others at its host.

**Cost.** A stop may begin 40 ms later. A dead seat counts too. Machines that share a network file system are still counted apart, and another program can fill the disk after the check.

**Tests.** `room_tests` in `crates/replica/src/stop/conductor.rs` gives the answers in each order. All three failed before.
The outside check's `stop-cramped` gives `stop` the least room that it accepts. It at first passed a build that took the largest need for the sum, so it now begins with an ordinary stop, which leaves no old logs to make room. That build then fails.
