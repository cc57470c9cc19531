# A Rust task that was held for memory got `EINTR`

**How it showed.** Tasks that grew, and waited on a socket with a timeout between two steps, got `Interrupted` once their worker was short of memory.

**Cause.** A thread is held in the handler of a signal. `SA_RESTART` covers neither `poll` nor such a socket.

| option | |
|---|---|
| Signal only a thread that `/proc` shows to be running. | It can enter the call just after the look. |
| Have the handler repeat the call. | By then its number is lost, and each architecture would need code of its own. |
| **Let a timer of the thread's processor time send the signal.** | Chosen. A thread that sleeps needs no hold, and the kernel fires such a timer on the way back to the program. |

**Cost.** The hold begins at the first tick of the kernel's clock that finds the thread running: for one that computes, within 4 ms at 250 Hz.

**What is left.** A kernel without `CONFIG_POSIX_CPU_TIMERS_TASK_WORK` fires the timer in the tick itself, which can fall just as a call begins. A process that is out of timers sends the signal outright.

**Tests.** `a_hold_interrupts_no_read_with_a_timeout` and `a_thread_that_computes_is_held_until_its_hold_lapses`.
