# A task was shed, and came back, a dozen times

**Found by** the simulator, `--hostile --seed 27`, once a change to seats had shifted its timing.

**Showed as** an honest job of five tasks that was not done in 5 s. It had taken 3.7 s before.

**Cause.** A worker sheds the last task of its queue. If nobody has room, the bank sends it back, and it is the last again. Each round cost it its place.

**Fix.** A worker remembers the last 64 tasks that it has shed, and keeps one that has come back three times. That job now takes 2.9 s. A limit of one was not tried.

Such a task could then wait for good beside an idle slot, until [pairing](../pairing.md) came.

**Cost.** A look through 64 marks for each logged task that is shed.

**Test.** `no_drawn_job_breaks_a_promise_or_delays_an_honest_one` in `sim/tests/limits.rs`.
