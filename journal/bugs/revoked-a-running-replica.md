# `revoke` took the credential of a running replica whose bank had no leader

**Found by** a tester of the operator's tools.

**How it showed.** It exited with 0, and the first bank then refused that bank for good.

**Cause.** It looked only at the replicas of banks that answered.

**Fix.** It also dials those that the first bank lists, which `Client::replica_addresses` gives.

**Test.** `roles::a_running_replicas_credential_is_not_revoked_though_its_bank_has_no_leader`.

**Cost.** Each replica that is silent costs the command a dial's timeout.
