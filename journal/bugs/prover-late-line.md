# A prover's late line was credited to its next task

A prover said `error` and then `done`, as from a `finally`. The `done` ended the rerun, so a task that always fails counted as finished.

**Cause.** No line says which task it is for, and provers that exist cannot be made to say so.

**Fix.** A prover flushes before it reads. So the worker sends the first byte of the next task's line, which is always `t`, as soon as a task ends, and waits until the socket says that it was read.
Whatever has come by then is late: the task that just ended is charged, and the prover is replaced. After a second the task counts anyway, since a prover may be tidying up, and the wait goes on
before the next task. A line that comes then counts for no task.

**If a thread or a filter reads ahead** for the prover, as in `tee log | prover`, that byte is read at once, and a late line still ended the next task. Who found it: the review of the first fix.
A second of silence after an `error`, and a look at the stages of a pipeline, each closed a part of that. Threads, event loops and relays such as `ssh` were left: byte for byte, their late line may be a sound answer to the next task.

**One rule has replaced both.** A process gets another task only if it is known to have said all. Either it says `begin` before it speaks of each task, or it is the project's own Python, or `/proc` shows it at rest:
each thread of each process that has the socket sleeps without a time limit, and can be woken only by the worker or by others of which the same is true. Two looks must agree in how often each thread has fallen asleep, so they show one moment.
Any other prover is replaced after each task. That also covers a timer's thread, and a child in the background that still has the output.

**An orphan or a signal's handler** could still speak during a later task. A tester of the fix lost a task in each of those ways, with as little as `system("solver &")`.
Linux gives an orphan to one of its ancestors, so after each task the worker looks at the new children of its own process and of those above it. If one has the prover's socket, or a pipe that leads to the prover's family, the prover is replaced, even if it says `begin`.
`/proc` does not show whether an `alarm` is set, so a process that reads tasks and has a handler for one is not at rest. A shell that catches every fatal signal is spared: it does that to tidy up, which it could not if it were killed after each task.

Not chosen: making the prover or the worker a subreaper, which would give them children that they do not expect to wait for; and `SO_PASSCRED`, which behind a filter names only the filter, and otherwise a writer that may have ended.

**What no worker can see.** Take a prover that says `begin`, and has a thread or a pool that works for each task in turn. Take another whose thread or child is still at work for the last task. They have the same processes, and the same ones write the same bytes at the same times.
So a worker must trust both or replace both, and `begin` is there to be trusted: see `known/programs/late_line_after_begin.sh`. A number on each line would help only a prover that was rewritten for it, and not a handler, which would read the current one.
The same holds for a handler of a signal that comes from outside. And with `hidepid`, the children of another user's process are hidden, so an orphan that goes to one is not found.

**Values.** An integer beyond 64 bits, in a result or a bound, was rounded to a float: it is now refused. `{"value": 1, "tables": []}` was taken for the wrapping of a result with tables, by
continuations and by Python: a wrapping now has at least one.

**Tests.** `provers::a_line_after_the_end_of_a_task_counts_for_no_other`, `a_line_after_an_error_counts_for_no_other_task_though_a_filter_reads_ahead`, `a_line_after_done_counts_for_no_other_task_though_a_filter_reads_ahead`, `an_event_loop_behind_a_filter_gets_no_second_task`, `a_late_line_counts_for_no_other_task_whatever_reads_ahead`, `a_line_from_an_orphan_counts_for_no_other_task`, `a_prover_is_kept_if_it_is_at_rest_or_says_begin`, `a_prover_is_kept_though_its_shell_or_its_wrapper_catches_alarms`, `a_result_arrives_as_it_was_said_or_is_refused`, and `message::tests::an_integer_is_never_rounded`.

**Cost.** The bytes of the protocol are the same, but a task's line comes in two pieces, so a prover must not take one `read` for a line. Each task takes one more round trip: an empty one in Python went from 75 and 84 to 135 and 155 µs (dev profile, a shared machine).

A prover with an event loop or timed threads, as in Java, Go or Node, or behind a relay, now starts anew for each task until it is made to say `begin`, which is a new and optional line. What it was doing after `done` is cut short.
Any other task of a prover without `begin` costs two looks through `/proc`.
A prover with a handler for an alarm starts anew for each task too, until it says `begin`. So does any whose every task leaves an orphan with its output.
At first that orphan was killed too, and a tester of the fix found that this failed a job whose later tasks counted on such a server. Now only the prover's family ends. The orphan keeps a socket that is shut, and ends with the prover's successor.
That holds for four such provers in a row, of those whose orphans are still there, so that no process is left for each task. The test is `a_server_with_its_provers_output_outlives_that_but_few_orphans_do_and_none_its_worker`.
A tester of that fix found that a successor waited for ever for a lock which the orphan had inherited. Such an orphan now ends with its prover: `an_orphan_does_not_keep_its_provers_lock_from_the_next_prover`.
A tester of that fix found that it ended every server under `flock FILE allback worker`, so the worker's own locks do not count: `a_server_outlives_its_prover_though_both_have_their_workers_lock`.
A successor that fails to start, as for want of a port, ends the orphans too.
Each task of any prover but Python's costs a read of one file in `/proc` for each of the worker's ancestors.
