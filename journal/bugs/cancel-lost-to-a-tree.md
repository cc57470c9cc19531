# Among many banks, a cancellation never caught up with a branch that forks

**How it showed.** An OR was decided after a second. Its losing branch was an endless binary tree, with a scope for each node and keyed children. With 16 banks on 5 cores there was no verdict
after 90 s and 15 million steps, though nothing had failed. Two banks were done within 10 s.

**Found by** a tester of the core.

**Cause.** No queue of cancellations had built up: in the entries that were looked at, each bank dropped all that it had heard of. But every bank logs every cancellation, so all were busy, and an entry took anything from
2 to 360 ms. A cancellation [gains on a line of scopes](cancel-never-caught-up.md) only a worker's round trip for each level. The likely reason why it never won is that this is less than those
delays differ: it falls further behind on some lines, and a tree multiplies those.

**Fix.** A bank that has kept dropping a job's nested scopes for 2 s, a thousand or more, has all banks throttle that job (`bank/pauses.rs`). The branch then stands still while the cancellation goes on. Each bank ends the pause
by its own clock, once no bank has dropped a scope of the job for 0.2 s, or else after 2 s. A job that also runs continuations there, one or more for every 16 dropped, is given 20 s in place of 2.

**Test.** `a_job_is_paused_for_a_cancellation_that_is_far_behind_and_then_goes_on`, in the simulator, counts the runs of 32 long lines: 4,615 without the pause, 4,165 with it. The simulator's
programs are finite, so the endless tree was run only on real processes.

**Cost.** Two new messages between banks, and another encoding of snapshots. The pause stops the whole job, with its sound branches, and its keyed tasks may meanwhile lose their worker, as under any throttle.
A search that cancels nested scopes all the time is paused once in 20 s, or after every 2 s if nearly all its scopes are dropped. While a very large cancellation spreads, its job runs only half of the time.
A job that cancels 300 nested scopes in each of its rounds, one after another, made 236 rounds in 15 s in place of 264 (one run, on a busy machine).
`allback bench prove --depth 10` on 3 banks was slower in 9 of 10 pairs of runs, by 11% in all. The machine was busy, and the builds differed in other fixes too.
At first [other jobs could prolong a pause](pause-prolonged-by-another-job.md).
