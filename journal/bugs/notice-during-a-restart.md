# A worker that got notice while it restarted itself handed nothing over

**What happened.** From just before its `exec` until the new program had handlers, SIGTERM killed it. On a crowded machine that was over a second. A signal that came a moment earlier was caught, and then forgotten.

**The fix.** The signal stays pending through the `exec`. To block it is not enough, for two reasons. All that the new program starts before its worker would inherit the block, so that is lifted before `main`.
And a thread can block it only for itself, so the kernel gives it to another.

| what to do about the other threads | |
|---|---|
| They pass on what they catch | Our first fix. The `exec` can end a thread between catching and passing on. The worker then went on as if it had no notice. |
| Every thread blocks it from the start | A library does not start all of its program's threads, and children would inherit the block. |
| Ignore it, or take the handler away | The kernel then drops it, or ends the process. |
| A handler adds the block to each thread's mask | A thread that was in another handler loses the block as that returns, and threads come and go while they are counted. |
| **Each is halted in a handler just before the `exec`** | Chosen. SIGTERM's handler blocks all signals, so a thread that has halted has noted what it caught. Halted threads may hold the allocator's locks, so this is the command's last step, after its allocations. |

**Cost.** A millisecond or two for a restart. A thread that blocks every signal never halts, and makes it wait for 5 s. A thread that has caught the signal and then gets no core for those 5 s looks the same.
If the `exec` failed, the worker at first ended with that error only 20 s later, when its threads went on untold. They are now told, as `halted_threads_go_on_once_the_exec_has_failed` shows.

**Tests.** `leaving::a_worker_that_gets_notice_while_it_restarts_itself_hands_over`, and `a_signal_that_another_thread_catches_just_before_a_restart_is_not_lost`, which holds that thread up for 0.5 s.
