# A bank without workers handed out its tasks at a trickle

**What happened.** Six banks ran 8 million goals at 270,000 a second. Once four had lost their workers, they ran 500 to 2,100. `allback retire` did the same.

**Why.** A worker's target is a task for each slot, and a part of the fleet's average queue. That average left out the banks that have no workers. With all waiting tasks
at those, the fleet seemed to have none to spare, and a bank asked for one task for each idle slot, and again after a round trip through two logs.

**Found by** an outside check.

**The fix** takes a condition away: every bank that is heard counts, in the average and in what the fleet can spare. In the story in `sim/tests/channels.rs`,
40,000 tasks that need 2 s were not done after a minute, and now take under 4 s.

On real processes, two of four banks were retired during `bench positions --ply 11`. At 7fccaff the job had not ended after 45 s, in two runs. Now it took 18 and 24 s,
against 13 s with no retirement (8 cores of a shared machine, and a build with its assertions on).

The black-box check's `search-marks-retire` retires a bank under such a job, but does not catch this: 7fccaff passes it too. Its `pace-deserted` has so few slots that the trickle shows.
