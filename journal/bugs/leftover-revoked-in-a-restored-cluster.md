# A leftover replica revokes credentials in a restored cluster

**Found by** a model that tested the operator's tools. **It is open,** and no fix was tried.

**How it showed.** A credential was revoked after a backup. One old replica ran for the 3 s in which the restored ones started. The restored workers were then turned away for good, in three runs of three.

**Cause,** by reading. A starting replica learns revocations from whoever answers at a seat's address, and that answer names no cluster or lineage.

**Test.** `known/operator/leftover_revokes_in_a_restored_cluster.py`.
