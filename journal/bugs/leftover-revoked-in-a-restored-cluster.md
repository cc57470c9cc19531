# A replica that outlived a backup revokes credentials in the restored cluster

**Found by** a model that tested the operator's tools.

**How it showed.** The workers' credential was revoked after a backup. One old replica still ran while the restored ones started. Restored workers were then turned away, also after every folder had been restored and the cluster restarted.

**Cause.** A replica takes the word on who is revoked from whoever answers at a seat's address, and notes it for good. That word named no cluster or lineage.

**Fix.** The word names the speaker's bank and lineage, and that of another lineage of the same bank is ignored. From any word a replica takes only the replicas' and operators' credentials: no others can do harm before it has the log, which names them all.

We weighed naming the cluster. But a replica's state names the old one while it applies a restored log, and one that took that for its own would never again believe its peers. Taking a revocation back once the log has caught up would open a door at each mistake.

**What is left.** A replica with an empty folder has no lineage, and two restores under one name have the same. There, and where a replica asks a leftover of another bank, a replica's or operator's credential that was revoked after the backup stays revoked. Issue a new one.

**Test.** `a_replica_that_has_outlived_a_backup_revokes_nobody_in_the_restored_cluster`.
