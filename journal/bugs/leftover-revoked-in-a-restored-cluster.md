# A replica that outlived a backup revokes credentials in the restored cluster

**Found by** a model that tested the operator's tools.

**How it showed.** The workers' credential was revoked after a backup. One old replica still ran while the restored ones started. Restored workers were then turned away, also after every folder had been restored and the cluster restarted.

**Cause,** by reading. A replica takes the word on who is revoked from whoever answers at a seat's address, and notes it for good. That word names no cluster or lineage.

**The bug is open,** and no fix was tried. [A test](../../known/operator/leftover_revokes_in_a_restored_cluster.py) shows it.
