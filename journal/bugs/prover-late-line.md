# A prover's late line was credited to its next task

A prover said `error` and then `done`, as from a `finally`. The `done` ended the rerun, so a task that always fails counted as finished.

**Cause.** No line said which task it was for.

**Fix.** [Each now does](../numbered-lines.md). That page also has the five fixes that came before, and why they were not enough.

**Values.** An integer beyond 64 bits, in a result or a bound, was rounded to a float: it is now refused. `{"value": 1, "tables": []}` was taken for the wrapping of a result with tables, by
continuations and by Python: a wrapping now has at least one.

**Tests.** Those in `provers` whose names have `counts_for_no_other`, `a_result_arrives_as_it_was_said_or_is_refused`, and `message::tests::an_integer_is_never_rounded`.
