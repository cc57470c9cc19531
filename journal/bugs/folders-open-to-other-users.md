# Other users of a machine could read the data folders

**Found by** a review of f82361c.

**What happened.** A user without credentials read a bank's log in the folder of `allback up --tls`, took a worker's datagram secret from it, and lent that worker a program, which ran as the cluster's owner. Tables could be read too.

**Why.** Folders were made with the umask, and systemd's default for a `StateDirectory` is 0755.

**The fix.** A replica, a worker, `up`, `slurm` and `restore` all go through `make_private`, at every start, so old folders are closed too. The units say `StateDirectoryMode=0700`, and the logs that a `LocalCluster` keeps are closed as well.

Root can close another user's folder, but not to that user, who could have made `/tmp/cluster` first and put credentials in it. So such a folder is refused where anybody can make one.

**Test.** `other_users::folders_are_private_whether_they_are_new_old_or_restored`.

**Cost.** A `--dir` that is sticky, such as `/tmp` itself, is refused, and so is one that is open to others and belongs to another user. A backup must be made by the folder's owner or root.
