# A lone replica took its own word for who is revoked

**Found by** a model that tested [an earlier fix](replicas-missed-revocations.md).

**How it showed.** A replica missed a revocation and started alone, with a `--join` whose name also led to itself. It answered the revoked credential.

**Cause.** It counted the addresses that answered, and knew its own by one spelling.

**Fix.** The answer names its sender, and says whether that is sure itself. Each other replica counts once, if it has a seat or is sure.

**Cost.** None.

**Test.** `a_replica_does_not_take_its_own_word_for_who_is_revoked`.
