# A client's task read the authority's key in a backup

**What happened.** After the manual's steps for a restore under `up --tls`, a task read the live `ca.key` in the backup, and in the folder that had been moved away. A model that tested the operator's tools found it.

**The cause.** [The shield](task-read-the-authoritys-key.md) covered only the cluster's own folder.

**The fix.** It also covers the secrets in each folder with the same authority that is beside the cluster's, or beside a backup that `restore` has read.
Not chosen: a new authority at each restore, which locks out every client and does nothing for a backup that is only kept. And keys outside the folder, without which a backup is not whole.

**The test.** `copies_are_found_beside_the_folder_and_beside_its_backup`.

**What it cost.** `up` lists those folders at its start. [A backup elsewhere](../../known/operator/distant_backup_shows_the_authoritys_key.py), or in an archive, is still open to tasks.

## Why the rest cannot be fixed

A backup alone must give a cluster that the old clients trust, on new machines. So whoever can read one can run `restore` on it, and has the keys of a replica and of the operator, however those are stored.
A task runs as the user who made the backup, and nothing tells a copy or an archive of it from that user's other files, which tasks must read. One of these three has to go:

| option | why not |
|---|---|
| Seal the keys with a secret outside the folder | After the loss of a machine, which is what a backup is for, every client would be locked out. A backup that has that secret too is as open as before, and so is every older one. |
| Keep no `ca.key` | No credential could be added, and the replicas' key in the same backup is refused nothing either. |
| A new authority at each start | Clients must go on trusting what the backup can prove, or its restore locks them out. |
| Give the keys an owner that the workers' namespace lacks | Only root can, and `cp -r` or an archive drops it. |
| Show tasks only a list of folders | Every job that reads a file by its absolute path would fail. |

These were reasoned, and not built. What works is what [the docs](../../docs/security.md) advise: another user for the workers, or for the backups.
