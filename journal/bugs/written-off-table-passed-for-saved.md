# An early table that was written off passed for a saved one

**Found by** a model that read the code while it checked a record of clients' calls. It was not seen on real processes.

**Cause.** Whoever waits for an early put's save takes "lost" for "saved, and lost since". Home also said that of a table that was never saved, once an operator had written it off. A reference from `cx.kept` could then get into a result, and the job be `done` with a table that never had a copy.

**Fix.** Home says of such a table only that its putter is gone, so the run does not count and the table is made again. It costs nothing.

**Test.** `an_early_table_that_is_written_off_unsaved_is_not_taken_for_one_that_was_saved`.
