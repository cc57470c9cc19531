# Tasks that wait without a thread

## The problem, and how we knew

Every slot was a thread, and a task that waited blocked it. That is the simplest model, and we guessed that a
context switch would cost about 5 µs. On `search` (3 million tasks of 0.5 ms, 8 workers of 64 slots, 16 cores) workers
used **33 to 41 µs of CPU a task**, against 0.2 on `uts`. In a virtual machine, arming a timer and waking an idle core
each trap to the host. Worse, 512 runnable threads competed with the banks' few for cores, so every hop got slower too.

## Options

| | | |
|---|---|---|
| A second trait with `async fn run` | needs an async twin of every `Context` method | not built |
| Green threads behind the blocking API | a handler that really blocks stalls its neighbours | not built |
| One timer thread that wakes the sleepers | still a context switch a task | not built |
| **A task hands over the rest of itself as a closure** | one API; `put`, `map` and `flush` still just block | chosen |

`cx.after_delay(time, |cx| …)` and `cx.after(future, |output, cx| …)` keep the task's slot and free its thread. The
task is still one task to the bank, so nothing in the protocol changed. Timed pauses are kept by the worker's own threads:
whichever goes to sleep last sets an alarm. Tokio's timers round up to a millisecond, which would have tripled a 0.5 ms task.

## Numbers

The same command, on 16 cores of a busy machine, one run each. `--blocking` still runs the old way.

| | tasks/s | worker CPU a task |
|---|---|---|
| `--blocking` | 298,000 | 33.5 µs |
| paused | 500,000 | 12.5 µs |
| paused, 256 slots | 694,000 | 10.2 µs |

On VMs with 40 workers each, a machine had used 2 to 3 cores for 40,000 tasks a second, before this and before
deliveries were paced. It now uses 0.8 to 1.3 for 10,000 to 30,000, most of it on packets. So the fleet's figure gained
less from this than one machine's did: there the cost is per commit, not per task.

A prover that computes gains nothing here, and loses nothing.

## A feedback loop on the way

A worker runs tiny tasks on only as many threads as it has cores, and decides that they are tiny by timing them. At first
it timed them from the books' `start` to their `finish`, which includes waiting for the lock. With 64 threads that wait
alone made tasks look long, so it kept 64 threads: `uts` T1 ran at 2.7 million tasks a second, 2.4 µs each. Timing only the
user's code gave 10.4 million and 0.44 µs on the same busy machine.
