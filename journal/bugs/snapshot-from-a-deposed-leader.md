# A leader crashed if it was deposed just as it would send a snapshot

**What happened.** A paused leader woke to a follower's plea for old entries and to its successor's heartbeat at once.
Raft had queued a snapshot message by then, and a follower's queued messages take another path than a leader's. That path
knew nothing of snapshots, and panicked.

**What found it.** The simulator, on 2 of 30,000 seeds. The tests of consensus alone had not.

**The fix.** The message is dropped: its sender no longer leads.

**Regression test.** `a_leader_is_deposed_just_as_it_would_send_a_snapshot` in `sim/tests/stories.rs`. It passed at first
even without the fix, because a world with no work left settled without giving the woken leader a turn. Now it does.
