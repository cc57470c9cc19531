# `ready` counts a worker that has just died

**Found by** a model that tested the operator's tools, in three runs of three, half a second after the kill.

**Cause, by reading.** It counts every worker in the status, also one whose link has closed and that is not fenced yet.

**Not fixed,** and no fix was tried. [A script](../../known/operator/ready_counts_a_dead_worker.py) shows it.
