# Spares and lone replicas let revoked callers in

**What happened.** 10 s after `revoke`, a running spare still answered a revoked replica and a revoked operator. A model that tested the operator's tools found it.
And a replica that had been down during a revocation, and reached no peer at its start, let in the thief of a replica's credential. The author of [an earlier fix](revocation-came-late.md) found that.

**The cause.** A replica learned of revocations from its log, which a spare lacks, and by asking once at its start.

**The fix.** A replica without a seat asks the seats every second. One that has not heard from half of its peers since its start keeps asking, and meanwhile takes no part in consensus with a caller that has another credential than its own.
Not chosen: to refuse its own too. A replica whose peers have all moved would then stay out for good, even where all share one credential.

**The test.** `a_spare_doubts_other_replicas_until_it_reaches_its_bank_and_then_hears_of_revocations`.

**What it cost.** A handshake a second from each spare to each seat. Where replicas have credentials of their own, one whose peers have all moved needs a `--join` or `--peers` that leads to the cluster.
