# A dead worker's tasks waited for late frames, a slow election and a whole lease

P5 allows 5 s, and a lease takes 2.5 s of them. One seed of the simulator in 60,000 took 5.23 s, and another nearly did. Neither replayed, so we wrote their
schedules by hand, in `sim/tests/leases.rs`. Of 6,000 variations on a troubled election, four took 5.2 to 5.6 s. There were four causes.

**Late frames renewed a lease.** TCP resends ever more seldom during a cut, so a ping can come seconds after the heal, from a worker that has died since. A bank
kept a silent link for 10 s. But a caller that lives gives its link up after 1.5 s, so the bank now does too, and a frame can be no later than that.

**Each new leader started every lease afresh.** Yet workers without a leader call every replica, so the new leader has been listening for as long as it knew of none. That time
now counts. It always leaves 1.8 s, because a cut may have ended just now, and a worker must first give up its old link.

**A leader was elected over links that lagged, and lost its majority a second later.** Then the leases began a third time. A replica gave up such a link only while it had no leader. Now it
also does in a leader's first 1.5 s.

**A bank sat out a long wait between elections, though the trouble was over.** That wait doubles up to 4.8 s, in case the disks are slow. We first cleared it, wrongly, because
the same four schedules were as slow without it. Then three of 24,000 took 6.4 to 7.8 s. Now it goes beyond 1.2 s only while some replica says that its disk is writing.

All 24,000 then took at most 4.96 s. The sweep is the ignored test in that file. The slowest had three parts: 1.5 s to give up links that lagged, 1.5 s of futile elections, and 1.8 s of a lease.

- **After a roll call had failed, those who had answered it voted for nobody,** and the best replica did not know. It stood again and again, and called the roll only as a last resort. Replicas now say that they
  await one. That took the slowest to 4.56 s.
- **A leader that was deposed at once made its successor start the leases afresh.** Time without a leader now counts until one has lasted 1.8 s. The slowest takes 4.12 s, and all but nine under 4 s.

What is left is the 1.5 s, an election or two, and the 1.8 s. To shorten the first or the last would give up healthy links and workers sooner.

**Not chosen:** leases that are renewed only by echoing the leader's clock. That bounds every late frame, but fences a worker whose deliveries are slow to arrive.

The black-box check's `last-words` does the same to real processes. At 7fccaff nothing ran for up to 5.89 s, and now for 2.73 s (one run each, on 8 cores of a shared machine).
