# Two sound replicas of three never elected a leader

**Found by** a review of f82361c.

There were three ways to it. The storms missed them all, because they end with every replica running.

1. **An election that took 1.5 s started a roll call** as a last resort. Whoever answers one votes in no ordinary election, so one death then stopped
   the bank. Now each replica says whether it could win an ordinary election among those it hears, and no roll call is held while any could.
2. **The best log was a new voter's that did not know of its seat.** Only the commit index in a request for a vote could tell it, and we wiped that if
   the asker's term was higher, so that a deposed leader could not seem to contradict it. Now a replica without a leader takes the asker's term too.
3. **A kill during the write that replaced an uncommitted tail cost a vote,** since the restart token still named the old tail. Now the token falls back
   to the last entry that both logs have, before that write is issued. And a snapshot of a later term covers such a tail.

- **Tests:** `a_slow_election_leaves_the_bank_able_to_lose_a_replica`, `a_majority_elects_a_leader_after_a_change_of_seats_and_of_term` and
  `a_kill_while_an_uncommitted_tail_is_replaced_costs_no_vote` in `crates/consensus/tests/stories.rs`, and the storm `a_bank_recovers_though_a_minority_stays_dead`.
- **Cost:** one more field in what replicas tell each other.
