# A revoked credential still got in, or learned a new secret

**What happened.** A replica that was started anew let a revoked replica in until it had applied its log, or for good if that was lost, and a worker served tables to anybody until it had joined. A bank that had yet to apply a
revocation told the revoked worker the other workers' new secrets. A worker that joined before a revocation, and first heard from its bank after it, kept its old secret.

**Why.** Knowing of no revocations was taken for knowing that there are none.

**The fix.** A replica notes them in its folder. A worker hangs up on callers until it has asked the first bank. A feed says how many its bank knows of, and a bank that knows of fewer passes none of
it on. The bank, which knows what came first, tells a worker when to join anew.

**Test.** `a_process_that_starts_while_its_bank_is_down_lets_no_revoked_caller_in` in `roles.rs`, and the first two in `caller_stories.rs`.

**Cost.** With credentials, a worker that starts while the first bank is down serves no tables until that is back, and each start asks one more question. A replica's folder may have the file `revoked`.
Feeds have a new fact, and snapshots a count for each identity.

**A process that only asked questions** was never told, so a monitor would take the thief of a replica's credential for its bank. This was found by reading. Such a process is now sent the list after its welcome, and whenever that grows
(`a_process_that_only_asks_questions_does_not_take_a_revoked_replica_for_its_bank`).

**A replica that was down during a revocation** learned of it only from its leader, so the thief of a replica's credential could reach it first, and give it another log. The author of the first fix found this by reading. Before it listens,
a replica now asks the other seats who is revoked, and waits until half have answered. They tell it even if its own credential is among those. The test is `a_replica_that_was_down_during_a_revocation_lets_no_thief_in_…` in `roles.rs`.
That costs a new kind of connection, and with credentials up to 1 s at a start while most of the other seats are silent.

**What is left.** One that [reaches none of them](replicas-missed-revocations.md) now waits. One that knows of none, or was cut off without a restart, still cannot know. And a certificate names no seat, so a thief who can keep a replica from its
peers can also answer in their place.
