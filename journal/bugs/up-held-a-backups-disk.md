# `up` held a backup's disk, and restarted no worker once that was gone

**Found by** a model that tested [the fix that caused it](task-read-the-key-in-a-backup.md).

**How it showed.** After a restore, `umount` found the backup's disk busy. After `umount -l`, or once a file had replaced a backup, no worker started again.

**Cause.** The shield kept each hidden folder open, to follow it if it moves, and started nothing that it could not cover.

**Fix.** A backup on another file system is covered only by its path. A path that no longer leads to a folder needs no cover.

**Cost.** A task that may move such a backup can read it once its worker has restarted. A worker's cover can also keep the disk mounted in its own namespace until it ends.

**Tests.** `another_disk_is_held_only_for_the_clusters_own_folders` and `a_process_starts_though_a_file_has_replaced_a_backup`.
