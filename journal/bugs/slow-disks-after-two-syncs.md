# Slow disks kept a bank without a leader, or a replica without its vote

A tester of the fix that gave [each write two syncs](damage-before-a-power-loss.md) found both, with real processes whose syncs were delayed.

1. **With syncs of 2 s on every replica, nothing was confirmed in 100 s,** where five submits had taken 51 s. A leader stepped down if a write took 2.5 s and a follower happened to finish first. And an election
   was given 4.8 s at most, which is less than its two writes, so there was no next leader. Now a leader waits 5 s if too few of the others have kept up to make a majority without it, and while a disk is writing an election may get 9.6 s.
   A submit then takes 24 s. With syncs of 1.4 s and the leader killed, the first was confirmed after 57 s: 29 with one sync, and not in 170 before this fix.
2. **Under load, a replica with syncs of 100 ms had no vote after 40 s,** and now has it in 7. The same held for a spare's seat. A learner had to have what was committed within the last 100 ms, and its writes took longer than that. With one sync it took
   disks twice as slow. Now it needs the last change of configuration, and what a healthy voter has.

Our first rule waited if *any* voter had been behind. Another tester found that one slow follower of five then kept a slow leader in office, and a job took 40 s instead of 3.
A third found that the next rule counted a dead replica as sound, so that a leader gave way to nobody better.

- **Tests:** `a_slow_leader_stays_if_only_a_dead_replica_…`, `one_slow_follower_of_five_…`, `a_bank_whose_syncs_all_take_two_seconds_…` and `a_replica_with_a_slow_disk_gets_its_vote_back_…` in `crates/consensus/tests/stories.rs`.
- **Cost:** a leader whose disk hangs just when the rest cannot do without it leads for 2.5 s longer. A new voter may lack the last 5 s of the log, as a healthy one always could.
- Still slower disks had the same trouble, until [the waits followed the disks](no-leader-on-slow-disks.md).
