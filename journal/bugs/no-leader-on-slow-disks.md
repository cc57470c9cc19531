# A bank whose disks were all slow elected no leader

**Found by** a tester of [the fix before](slow-disks-after-two-syncs.md), and by its author.

**How it showed.** If every sync took over 2.4 s, or 2 s with five seats, no election ended. With syncs of over 5 s every replica also took itself for hung. And one replica with syncs of 1.5 s had no vote after 160 s under load,
so that the bank stayed one fault from a standstill.

**Cause.** Each wait for a disk had a fixed end, however steadily the disk worked. And a replica got its vote only if it was under 5 s behind, which one with such a disk never is.

**Fix.** A disk is given twice as long as its last two writes have both needed, wherever that is more than the fixed time: before it counts as hung, before it takes no more entries, before a leader gives way to followers that are as slow, and in an
election. An election's time also goes on doubling while disks write, since the slow ones may be the others'. A replica gets its vote once it has all that was committed before it came back. Whether it is *healthy* is judged as before.

In the crate's simulation, with three or five seats and writes of 4 to 30 s, an entry is now committed 3 to 7 writes after a leader's death, and 4 to 9 after a power loss. It took 12 to 59 with writes of 4 s, and mostly over 60 with slower ones.

**Tests.** `a_bank_elects_its_leaders_however_long_all_its_writes_take` and `a_replica_that_is_always_seconds_behind_…` in `crates/consensus/tests/stories.rs`.

**A leader then outstayed the slow spell.** A tester of the fix healed two of three disks whose syncs took 4 s, and let the leader's hang: a job took 10 to 13 s, where it had taken 3. The leader still took its followers for slow, and so waited by its
own pace. Now it does so only until they have saved a later entry without falling behind. That alone did not do, since a stuck leader proposes nothing, so after 5 s it gives them an empty one. The test is `a_slow_leader_gives_way_soon_after_followers_that_were_as_slow_have_recovered`.
Such a job now took 0.1 to 6 s in 11 tries of 12, and 11 s in one. Where all disks stay slow, the empty entries are more writes: with syncs of 2.6 s a job took 112 s instead of 104.

**Cost.** A disk that has been slow twice and then hangs is given up later, by its own pace. So if all were slow, and one stays so in the middle of an election, the others may wait for it: 12 s in one try of five, after syncs of 4 s. One whose writes steadily take over 20 s is named as unhealthy, but loses its seat to a spare only at its first two. A new voter may be far behind, and a bank that needs it waits for that.

**Below [P5's floor](../one-sync.md#the-floor).** [That election](../../crates/cli/tests/end_to_end/slow_disks.rs) has a test. So has [a verdict on disks whose syncs all take 3 s](../../crates/cli/tests/end_to_end/slow_disks.rs), which nothing can bring within 5 s: it must not be announced before the last finish is durable,
that takes a write of 6 s, and the task has ended by then. A whole job takes 114 to 143 s there, with three seats or five, and no leader is lost. Its client's joining, its submit, its task and its question each wait for writes, behind those of others.
