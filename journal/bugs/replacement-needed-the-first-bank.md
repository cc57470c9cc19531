# An empty folder was not filled while the first bank was down

**Found by** a model that tested [the fix that caused it](replicas-missed-revocations.md).

**How it showed.** Each replica had a credential of its own. A seat of bank 1 got an empty folder while the first bank was down, and turned its own leader away until that was back.

**Cause.** An empty folder names no seat, so the replica could ask only its `--join` who is revoked.

**The first fix was wrong.** It also asked those whom it had turned away, and believed two with different credentials that gave the same list. A thief with two revoked replicas' credentials could then fill it with a log of their own. A replica that reaches nobody else sees the same of two revoked callers as of two sound ones, so no rule on callers can be safe.

**Fix.** It believes only those whom it was told to ask, and says in its log that it lacks `--peers`. With its bank's seats there, it needs no first bank.

**Test.** `an_empty_replica_believes_only_those_whom_it_was_told_to_ask`. It replaces the test of the first fix, which demanded the hole.
