# A flush dropped children that it had acknowledged

**Found by** a model that tested Python and provers.

**Showed as** `done` with 10 of 30 children, from a task that called `flush(len(batch))` three times. There was no fault.

**Cause.** A bank takes a flush under a name that it has seen for a rerun's, and drops its children. It cannot tell one run from the next, and the run did not remember its own names.

**Fix.** The run keeps its names, and a second use with further children is an error, which leaves them unflushed. A second use without children stays harmless.
To number the uses of a name would also have worked for this program. But a rerun that makes its batches in another order would then pair them wrongly in silence.

**Cost.** One pointer in a run's context, and a set for a run that flushes.

**Test.** `a_run_cannot_flush_other_children_under_a_name_that_it_has_used` in `crates/cli/tests/end_to_end/api.rs`.
