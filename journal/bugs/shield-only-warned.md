# Without namespaces, a client's task could read the authority's key

**Found by** a model that read the code against the promises.

**Showed as** a warning in the log of `up --tls`, on a machine that allows neither a user nor a mount namespace. The cluster then ran clients' code with `ca.key` in sight.

**Cause.** `Shield::new` gave the same answer for "nothing to hide" and "cannot hide".

| option | |
|---|---|
| Landlock, which needs no namespace | It only allows, so every sibling of every ancestor would need a rule, and a folder made later would be out of reach. Not tried. |
| Make no `client` credential and no `ca.key` on such a machine | Under Slurm the login node makes them, and the other nodes decide. A folder that has them already could not resume. |
| **Refuse, unless the owner says that the clients are trusted** | Chosen. |

**Cost.** One flag, which users of such machines must now give. Many sites with Slurm are such.

**Test.** `a_cluster_that_cannot_hide_its_keys_runs_no_clients_code_unless_it_trusts_them` in `crates/cli/tests/end_to_end/other_users.rs`.
