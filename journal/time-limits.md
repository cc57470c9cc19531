# Time limits, and runs that do not return

Two cancelled Python jobs, each a `while True`, blocked a two-worker cluster for good. Both had their verdict, the bank held no task, and so `status` showed
an idle cluster. An abandoned run kept its slot until it returned, and nothing made it return. Provers had no way to say "try this for ten
seconds, and split it otherwise" either.

## Where the limit is kept

| | |
|---|---|
| In the task's label, set by whoever spawns it | Every task pays for the field in memory and in each message, and a task with a limit carries a second payload through every log. |
| **Set by the run itself, and kept in its worker's books** | No message or bank changes. The task knows its own arguments, so it can say what should replace it. A task without a limit pays one test of an empty map. |

To the bank, a time-out is a task that finished with one child. So exactly-once, scopes and loans needed no new rule. The books split the run
in two: the task moves to a new place and finishes there, and the old place stays behind as an abandoned run, which cancellation had already. That also works
for a run that is paused and has no thread.

Two things had to be kept apart from it. A burst runs a task's children as the same run, so they would have inherited the limit: setting one
ends the burst. And finishing a task releases what it has staged, so a time-out in the middle of a large flush would have started half of its children.

## Which clock

| | |
|---|---|
| The wall clock | A worker that is stopped for a second wakes to find every run over its limit. If the task to run instead means "give up", a fault has changed the answer. |
| The thread's processor time | A task that sleeps, deadlocks or waits for a subprocess never reaches it. Those are the ones that need a limit. |
| **The time for which the worker's own loop was seen to run** | It looks every 25 ms, and a longer gap counts as 0.1 s. Banks count leases in the same way. Waits for tables and flushes are left out. |

## Taking the slot back

| | |
|---|---|
| Give up on the thread, and start another | The slot is free but the core is not, and in Python the loop keeps half of the interpreter. |
| Raise an exception in Python's thread | It does nothing to a loop in an extension, and can strike between any two bytecodes, leaving `cx.kept` half changed for the next task. |
| Exit, and let a supervisor restart it | A worker that was started by hand would be gone. |
| **Drain, and execute the program anew** | It works for both languages, with or without a supervisor. |

The first plan was to restart two seconds after any cancel. But a search that cancels a scope every few seconds, with tasks of ten seconds that never
look, would then keep a 32-slot worker draining for ever, where it used to lose one slot. So the patience grows with what a restart would interrupt. That rule
is reasoned, not measured.

Executing `/proc/self/exe` renames the process to `exe`, so the new program is told its old name. And what a stuck task has started would outlive
the restart, so the worker kills its descendants first.

## A prover's memory

`RLIMIT_AS` counts mapped tables and reserved addresses, and a prover that meets it looks as if it had crashed, so no other task could run instead. A control
group needs rights that a worker seldom has. The worker wakes ten times a second anyway while it waits for a prover, and now reads `/proc` then.

## Details that the manual leaves out

[The manual](../docs/time-limits.md) has what a user must do. These details hold too.

- Half a second after an abandoned run should have returned, `allback status` counts it, and its JSON has `stuck` for each worker.
- A Python task gets as long as its process took to start, from 0.1 to 1 s.
- A busy worker waits longer before it restarts, so a slot is free within about 2 s on an idle worker, and about a minute on any.
- A worker does not wait for a warm process if it is short of memory, drains or is fenced, or if a job with processes of its own has been cancelled or has failed.
