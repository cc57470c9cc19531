# A held save gained little by going first

This page describes [9d16dd4c](README.md), which was never released.

**What happened.** `a_save_that_runs_are_held_for_goes_before_others_as_small_…` failed once: 55 MiB of 24 other saves went first, where it allows 54 and equals take 75.
Sixteen more runs gave 46 to 53, so the test had always been near its limit.

**Why.** Transfers rested for the first 3 s of every 4, on a clock that began with the worker. A rest that began late in a cycle was over before
the 24 sockets had drained, and then they were filled again. Delaying the test's start by 0 to 3.6 s gave anything from 24 to 53 MiB, and it happened to run at the worst phase.

**The fix.** A cycle begins when a rest is first needed, so the first rest is whole. Those that rest still have a quarter of the time.
At the same delays, 48 runs gave 22 to 28 MiB. With nine saves of 8 MiB, 20 to 35 became 21 to 22. The test is unchanged.

**What lost.** A test with fewer, larger saves would have passed, and hidden that the gain was a matter of luck. Smaller socket buffers would help at any phase, but might cost speed on fast links, and were not tried.
A save that comes in the middle of another's cycle still gets only what is left of it.
