# A client's task could read the key that signs all credentials

**Found by** the review of f82361c. [The first fix](local-cluster-without-credentials.md) only stopped pointing tasks at it.

**How it showed.** Under `allback up --tls --allow-programs`, a program that a mere `client` had sent found `ca.key`, and could then have made itself any role. It could also read the operator's and the replicas' keys, and change the banks' folders.

**Cause.** Tasks run as the owner of `up`, so no file's mode keeps them out.

**Fix.** If a cluster runs its callers' code, and has ever had `--tls` or `--slurm`, each worker starts in a mount namespace in which the banks' folders are empty, and the credentials are only those of `worker`, `client` and `watcher`. Slurm's
allocations do the same. An ordinary user needs a user namespace for that, which the workers share, since they open each other's tables through `/proc`. Root's workers lose the three capabilities that would lift a cover.

**A way round it,** which the test found when it first ran beside others. Root's workers had no user namespace, so a task could look through `/proc` into any process of root's that had no more capabilities,
such as another cluster's worker. They now get one too, in which every id is unchanged, and the test has such a neighbour. Root's tasks thus lose their powers over the machine's network and limits as well.

**Not chosen.** Landlock can only list what is allowed, so tasks could have read no new file in any folder above the cluster's, which is often the user's own. And we could have covered every local cluster, but a `LocalCluster` would then pay the
cost below, though nobody else has its credentials.

**Test.** `other_users::a_clients_program_reads_neither_the_higher_keys_nor_a_banks_folder`, as root and as another user.

**Cost.** Under an ordinary user such tasks cannot run `sudo` or any other setuid program, and see other users' files as `nobody`'s, which `ssh` refuses for its settings in `/etc`. Root's cannot mount. A task cannot use a credential that was added to the cluster's folder,
and a worker cannot map a client's cached copy of a table. Workers that are started by hand are as before. `layout.json` has a new field, which may be missing.

**What is left.** This is no sandbox. A task can still leave code for you to run, as in `~/.profile`, or ask a service to run it, as with `sbatch`, and root's can read the disk itself. A machine that allows no namespaces gets only a warning.
It could also replace the program that replicas are restarted with. Only another user for the workers stops that.

## A task moved the folder

**Found by** a tester of the fix. Covers went by paths, so a task moved the cluster's folder, killed its worker, and read the key in the next. The script showed that only now and then: a prover dies with its worker,
so it might not get to kill the other two, and its rerun then came to one of those.

**Fix.** The folders are held open from the start, and each new worker has them covered wherever they are by then, as well as whatever is at their paths. If one is moved again meanwhile, the worker does not start, and is tried again.
Not chosen: to forbid the move by a mount on each folder above. Linux forbids it only in the namespace that has the mount, and a task can make another.

**Test.** `a_task_that_moves_the_clusters_folder_and_kills_its_worker_still_reads_no_secret`.

A tester of the fix found two holes. If `--dir` had a `..` or a link in it, a folder was covered under two names, the second cover failed, and the cluster ran with a warning and no shield. Now paths are resolved first.
And a cover showed whatever was in `worker` at its path, where a task could leave a link to `ca.key`. Now it shows only what is in the credentials' own folder. The test is `a_folder_is_hidden_however_it_is_named_and_whatever_takes_its_place`.

**What is left.** A later `up` knows only the paths.

## Under Slurm

An allocation knew only the paths too, so it covered the copy that an earlier task had left. And `up` kills its own workers before it makes a replica's folder anew, but cannot do that to Slurm's.

**Fix.** An allocation also covers the cluster's whole folder, and mounts back each entry that is no secret. So whatever appears there later is unseen. Among the secrets is a file of random bytes, whose hash is in the batch script.
An allocation that does not find it starts no worker, and says that the folder has been moved.

**Not chosen.** To have `up` watch the folders and cancel allocations leaves the time until they end. An inode's number differs between machines on some shared file systems. To hide the whole folder would
break a program that lives in it, as with `--dir .`.

**Test.** `a_sealed_folder_shows_no_replica_that_comes_later_and_no_copy_passes_for_it`.

**Cost.** Slurm's tasks cannot add an entry to the top of that folder. It is read-only for them, since what they wrote would otherwise vanish.

## Without `--tls`

Such a cluster has no shield, but it had a `client` credential, and a key to make more. Whoever was given one could read all the others, and they stayed valid once the owner added `--tls`.

**Fix.** Credentials that nobody has asked for have neither, so only the operator, who is the owner, and the cluster's own nodes can send tasks. The first `--tls` replaces them, with a new authority.
Its tasks can still read the operator's and the replicas' keys. A shield for every local cluster would end that, but would take from each `LocalCluster` its `sudo` and `ssh`, and from root's the [locks on cached tables](paged-in-unchecked.md).

**Test.** `no_credential_that_tasks_could_read_is_for_a_client_or_outlasts_the_first_tls`.

A tester of the fix found that `--tls` also deleted credentials that the owner had copied over those. Now the note in the folder names the authority that may be replaced:
`the_first_tls_keeps_credentials_that_the_owner_has_put_in_the_place_of_the_unasked_ones`.

**Cost.** `allback credentials --add` needs a cluster with `--tls`, and a copy of an earlier credential ends with that flag. A folder that an older version has made stays as it is.

## A script started the worker

**Found by** a tester of the operator's tools. `up` looked for signs such as `--allow-programs` in the worker's command. Under `up --tls -- ./script` it found none, and a client's task read `ca.key`.

**Fix.** With `--tls` or `--slurm`, every program of the user's own gets the shield. Not chosen: to have a bare worker refuse to start, since a script is the usual way on Slurm.

**Test.** `a_worker_that_a_script_starts_sees_no_secret_either`.

**Cost.** Such programs pay the shield's cost even if they run no caller's code. One that needs `sudo` or another setuid program must be started by hand, or by `allback slurm`.

## `restore` copied the key for a task

**Found by** a tester of the operator's tools. A task left a link to `ca.key` in its worker's folder. `restore` followed it, and so put a copy where the shield covers nothing.

**Fix.** `restore` leaves out every link, and names it. Not chosen: to make the link again, since a restored node would then write through it, perhaps into the backup.

**Test.** `replicas::a_restore_copies_nothing_that_a_link_leads_to`.

**Cost.** A backup that was put together from links must be copied first, or restored one data folder at a time.

**That fix hid a loss,** as a tester of the fix found. If the folder of a bank or worker, or a worker's `tables`, was a link, `restore` left it out and exited with 0. Now it exits with 1 for any link, but one in a worker's folder that is none of the
worker's own files and leads to no folder. It still restores the rest, so that a task cannot prevent the restore of a read-only backup. The test is `a_restore_fails_if_a_link_may_have_stood_for_data`.
