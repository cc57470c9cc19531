# `stop` waited for ever for one hung disk, with every bank frozen

**Found by** a model that tested the operator's tools.

**Cause.** Each answer of "saving" began every time limit anew, even once a majority had saved.

**Fix.** From then on, the others get as long again as the majority took, and `--connect-timeout`. Then they are named as having missed the stop.

**Test.** `a_stop_ends_without_a_replica_whose_disk_hangs`.
