# An empty folder was not filled while the first bank was down

**Found by** a model that tested [the fix that caused it](replicas-missed-revocations.md).

**How it showed.** Each replica had a credential of its own. A seat of bank 1 got an empty folder while the first bank was down, and turned its own leader away until that was back.

**Cause.** An empty folder names no seat, so the replica could ask only its `--join` who is revoked.

**Fix.** It also asks those whom it has turned away, and believes two that have different credentials and give the same list. To believe one would let a thief vouch for itself, and to add up their lists would let it revoke the others.

**Cost.** A thief with two revoked replicas' credentials can get into an empty replica that reaches nobody else. If the other seats share one credential that the empty one lacks, it still needs `--peers` or the first bank.

**Test.** `an_empty_replica_that_finds_nobody_takes_the_word_of_two_seats_that_call_it`.

**The hole is open,** and has [a test](../../known/operator/two_revoked_replicas_fill_an_empty_one.py). A replica that reaches nobody else sees the same of two revoked callers as of two sound ones. So only undoing this fix would close it, and we have not done that.
