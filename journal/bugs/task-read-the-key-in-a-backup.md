# A client's task read the authority's key in a backup

**What happened.** After the manual's steps for a restore under `up --tls`, a task read the live `ca.key` in the backup, and in the folder that had been moved away. A model that tested the operator's tools found it.

**The cause.** [The shield](task-read-the-authoritys-key.md) covered only the cluster's own folder.

**The fix.** It also covers the secrets in each folder with the same authority that is beside the cluster's, or beside a backup that `restore` has read.
Not chosen: a new authority at each restore, which locks out every client and does nothing for a backup that is only kept. And keys outside the folder, without which a backup is not whole.

**The test.** `copies_are_found_beside_the_folder_and_beside_its_backup`.

**What it cost.** `up` lists those folders at its start. A backup elsewhere, or in an archive, was still open to tasks, until [the keys left the folder](../keys.md).
