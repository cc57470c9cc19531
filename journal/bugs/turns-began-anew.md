# Turns began with the oldest job at each restart of a worker

**Found by** `allback-sim --hostile --seed 9118989`, in which a job of five short tasks took over 5 s on a cluster's only slot. The trace shows three workers in a row
that each begin with the oldest job, and end before the newest has had a turn. A tester showed it on real processes: with a restart every 1.5 s, the newest of 18 jobs had no turn in 12 s.

**Cause:** a new worker has given no job any time, so all are equal, and the lowest id went first. With more than 32 jobs it took them in the order of their ids, from wherever its first task was.

**Fix:** a worker orders equals by a hash of the job and of its own serial, which is new at every join.
So a job's chance of a turn is the part of a round that the worker lasts for. It is a chance, not a bound. No encoding has changed.

**Test:** `the_newest_job_has_a_turn_on_a_worker_that_keeps_restarting` in `sim/tests/limits.rs`, beside 17, 30 and 60 older jobs. All three starved without the fix. The seed passes too.

**Cost:** of jobs that reach a worker together, the oldest no longer starts first.

**The bank had the same flaw.** A worker's first task in each slot is the bank's choice, and a bank that had handed out a task of every job began its next round with the same one. That job had all the turns if no worker lasted for a second task.
Now each job enters the bank's round [at a drawn place](../small-jobs.md#a-worker-that-lasts-for-one-task). To remember the turn would not do, since a worker that takes a whole round leaves it where it was.
The test is `workers_that_come_and_go_do_not_all_get_the_same_job_first`.
