# Other users of a login node could read the status page

**Found by** a model that read the documents against the promises.

**Showed as** tasks' errors and output, for anyone who could reach loopback, although the cluster had credentials.

**Cause.** The page took loopback for trust, as a cluster without credentials does.

**Fix.** If the cluster has credentials and the page no password, the page looks up who owns the other end of each connection in `/proc/net/tcp`, and answers only its own user and root. An SSH tunnel belongs to its user, so that works as before.
A made-up password would have been less code. But it would have broken every script of the owner's that reads the metrics, and put a secret in each log that has the greeting.

**Cost.** One pass over the machine's sockets for each request. A Prometheus of another user needs a password.

**Test.** `another_user_reads_the_status_page_only_of_a_cluster_that_it_could_join` in `crates/cli/tests/end_to_end/other_users.rs`.
