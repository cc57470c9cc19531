# A worker that got notice while it restarted itself handed nothing over

**What happened.** From just before its `exec` until the new program had handlers, SIGTERM killed it. On a crowded machine that was over a second. A signal that came a moment earlier was caught, and then forgotten.

**The fix.** The signal stays pending through the `exec`. To block it is not enough, for two reasons. Only one thread can be made to block it, so the others pass on what they catch.
And all that the new program starts before its worker would inherit the block, so that is lifted before `main`.
A thread that the `exec` ends in the microseconds between catching the signal and passing it on still loses it. The worker then goes on as if it had no notice.

**Test.** `leaving::a_worker_that_gets_notice_while_it_restarts_itself_hands_over`.
