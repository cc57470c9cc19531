# Keys apart from data

**The problem.** Under `up --tls`, a client's task runs as the cluster's owner. [The shield](bugs/task-read-the-authoritys-key.md) hides the cluster's keys, and [those in backups nearby](bugs/task-read-the-key-in-a-backup.md).
But a task read `ca.key` in a backup one folder further away. Nothing tells such a copy, or an archive, from the owner's other files.

**Our wrong guess** was that this cannot be fixed, since a backup alone must give a cluster that the old clients trust. It need not. A fleet already keeps its credentials apart from its data folders.
Data cannot be replaced, and credentials can.

| option | |
|---|---|
| Keep no `ca.key` | The replicas' key in the same backup is refused nothing either. |
| A new authority at each start | It locks out every client at each start. |
| Give the keys an owner that the workers' namespace lacks | Only root can, and `cp -r` or an archive drops it. |
| Show tasks only a list of folders | Every job that reads a file by its absolute path would fail. |
| Keys in the owner's home | A service may have none, a container's does not last, and Slurm's nodes may not see it. |
| A file that names the keys' folder | No tool would follow it into a backup. But every command with `D/credentials/client` would break. |
| **A folder beside the cluster's, and a link** | It is nearly always on the same disk, and every path in the manual still works. |

These were reasoned, and only the last was built. The folder's name has a random part, so a cluster that is restored or made anew at the same path never overwrites another's keys.

A cluster that is the owner's alone keeps its keys inside, since its tasks may read them anyway. So does a temporary one.

**A tester broke the first version in four ways.** With `--dir` on a volume, it moved the only keys to the container's own disk: now `up` asks for `--keys-in` there.
To rename the folder above both stopped `up`: it now finds the keys beside it by their random name. A relative link would have broken every backup instead.
A start that was killed amid the copy left keys that no later shield covered: the link is now made first. And `LocalCluster` under `ALLBACK_TLS` left its keys in `/var/tmp`.

**If the keys are gone,** `up` stops and says how to get new ones. To make them unasked would lock out every client because a disk was not mounted yet.

**`restore` makes that one link again,** though it [leaves out all others](bugs/task-read-the-authoritys-key.md). It copies nothing that the link leads to.

## Under Slurm

An allocation knew the secrets only by their paths. So it covered the copy that an earlier task had left in their place, and missed a replica's folder that was made anew.

It now covers the cluster's whole folder too, and mounts back each entry that is no secret. Whatever appears there later is unseen. That folder and the keys' each have a file of random bytes, which no task is shown, and whose hash is in the batch script.
An allocation that does not find both starts no worker. The two differ, or a link to the keys could pass for the cluster's folder.

Not chosen: to have `up` watch the folders and cancel allocations leaves the time until they end. An inode's number differs between machines on some shared file systems. To hide the whole folder would break a program that lives in it.

## What is left

- A backup that an earlier release's folder gave, or a tool that follows links, has the keys. We meant to delete the search for backups nearby, and kept it, since the upgrade would else have shown those to tasks.
- A task can read the banks' logs in a backup that `up` does not find. They have what any client may ask for, and the secrets of datagrams that its worker has too.
- The shield is no sandbox. A task can change what the owner's next `up` finds.

**Cost.** One more folder to keep, and `--keys-in` where the parent of `--dir` is read-only or does not last. Slurm's tasks cannot add an entry to the top of the cluster's folder.

**Tests.** `a_backup_has_no_key_and_is_restored_with_the_old_authority_or_on_request_with_a_new_one`, and `a_sealed_folder_shows_no_replica_that_comes_later_and_no_copy_passes_for_it`.
