# A prover's late line was credited to its next task

A prover said `error` and then `done`, as from a `finally`. The `done` ended the rerun, so a task that always fails counted as finished.

**Cause.** No line says which task it is for, and provers that exist cannot be made to say so.

**Fix.** A prover flushes before it reads. So the worker sends the first byte of the next task's line, which is always `t`, as soon as a task ends, and waits until the socket says that it was read.
Whatever has come by then is late: the task that just ended is charged, and the prover is replaced. After a second the task counts anyway, since a prover may be tidying up, and the wait goes on
before the next task. A line that comes then counts for no task.

**If a thread or a filter reads ahead** for the prover, as in `tee log | prover`, that byte is read at once. A `done` that came 0.1 s after an `error` then ended the next task, and every later task
got the effects of the one before. So after an `error`, a prover gets no task for a second, unless it is the project's own Python. That slot is idle meanwhile.

**A line after `done`, behind a filter,** still ended the next task. Who found it: the review of the first fix. Now the worker follows the pipes from its socket through the standard
inputs and outputs of the prover's processes, and waits until each later stage is asleep in a read of its pipe, in their order. If it does not see that within a second, or a stage is in an event loop
or may not be looked at, the prover gets no other task. A pipeline's task costs a look through `/proc`, and in those cases a new process. Other provers are looked at once.

**What it cannot see.** If a thread, an event loop or a relay such as `ssh` reads ahead, a line that comes after `done`, or over a second after `error`, is found only if it comes before the next task is given.
Byte for byte, it may be a sound prover's answer to that task, and from outside a thread that is about to speak looks like one that is idle. Only a new process for every task of every prover,
or a protocol in which lines name their task, could tell.

**Values.** An integer beyond 64 bits, in a result or a bound, was rounded to a float: it is now refused. `{"value": 1, "tables": []}` was taken for the wrapping of a result with tables, by
continuations and by Python: a wrapping now has at least one.

**Tests.** `provers::a_line_after_the_end_of_a_task_counts_for_no_other`, `a_line_after_an_error_counts_for_no_other_task_though_a_filter_reads_ahead`, `a_line_after_done_counts_for_no_other_task_though_a_filter_reads_ahead`, `an_event_loop_behind_a_filter_gets_no_second_task`, `a_result_arrives_as_it_was_said_or_is_refused`, and `message::tests::an_integer_is_never_rounded`.

**Cost.** The bytes of the protocol are the same, but a task's line comes in two pieces, so a prover must not take one `read` for a line. Each task takes one more round trip: an empty one in Python went from 75 and 84 to 135 and 155 µs (dev profile, a shared machine).
