# Workers that were only short of cores were fenced

**Found by** a model that ran 100 busy workers on the one core that their bank had, and 2,000 on 14 cores.

**How it showed.** Two or three in 100 were fenced though nothing had failed. Their tasks ran again on the same cores.

**Cause.** There were two. A leader read only 61 links between two turns, and counted the others as silent. That is [fixed with the power loss](../power-loss.md), and left 2 fences among the 100.
The other is in the worker: behind hundreds of threads, its driver needs several turns on a core to send a ping, and they can take longer than a lease.

**Fix.** The driver reads from the kernel how long it has waited for each turn. At 50 ms or more on average it tells its bank, which then gives it 10 s instead of 2.5, until 20 s after the last such word. A worker that hangs up gets no more than before.

[A lease that grows with the silences seen](../overload.md#options-that-lost) would also grow after a pause or a cut, and so break P5 at the next one. The kernel counts neither as a wait.

**Cost.** A starved worker that is then paused or cut off holds its tasks for 10 s. Each worker reads one file of `/proc` about once a second.

**What is left.** The script then had 0 and 2 fences, beside a compiler, so it stays a known issue. We guess that those workers starved all at once, with no slow turn before to tell of. The run with 2,000 was not repeated.

**Tests.** `a_worker_that_is_short_of_cores_has_longer_unless_it_hangs_up` in `crowd_stories.rs`, and `only_long_waits_count_and_not_many_short_ones`.
