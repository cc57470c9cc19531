# `revoke` cut off a healthy bank, or revoked nothing

**Found by** a tester of the operator's tools.

**How it showed.** From a machine that could not dial a bank, `revoke` took the credential of its running replicas, which cannot be undone. Given another cluster's credential it said "Revoked", while that still worked there.
And once the operator's own was revoked, `up` said nothing for five minutes.

**Cause.** A failed call was taken for a replica that is stopped. No signature was checked. `up` retried every error.

**Fix.** A replica must answer if its leader hears from it, or if its bank trades with the first. The cluster's authority must have signed the credential. `up` ends at once, and says what to do.

**Tests.** `slow_links::the_credential_of_a_bank_that_only_the_operator_cannot_reach_is_not_revoked`, and `another_clusters_credential_…` and `up_says_at_once_…` in `roles.rs`.

**Cost.** No replica's credential can be revoked from a machine that does not reach every running replica. Just after one is stopped, `revoke` waits until the cluster has missed it.
