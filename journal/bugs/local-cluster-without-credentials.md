# Any user of the machine could run code in a `LocalCluster`

**What happened.** `LocalCluster()` allows programs and had no credentials. Whoever found its port could submit a program, or a pickle, which ran as its owner. So it was with `allback up --allow-programs` and with Python workers. Under `--tls`, tasks inherited the path of the folder with `ca.key`.

**Why.** Loopback was taken for a boundary between users.

**The fix.** `up` makes credentials whenever its flags or its worker's command show that callers' code will run. A worker of that kind which `up` could not recognise refuses to start. So that `--join` and `Client(cluster.join)` still work, `up` tells its own user's processes where the folder is, through an abstract socket. Under `--tls` and Slurm each node is given only the folder of its role.

**Test.** Three tests in `other_users.rs`: `a_cluster_that_runs_its_callers_code_…`, `a_worker_that_runs_its_callers_code_…` and `a_worker_is_not_pointed_at_the_authoritys_key`.

**Cost.** Such clusters pay for TLS. Under `--tls`, a task that submits jobs must now name credentials for that. Tasks still run as the owner, and can look for `ca.key` if it is left on the machine. A cluster that is started by hand without credentials is still open to the machine's users.
