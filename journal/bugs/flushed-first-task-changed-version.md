# A first task that had flushed moved to another version

**Found by** a model that tested Python and provers.

**Showed as** `done` with 30 of 40 cases. A shipped prover flushed batches of 10 and was parked. The mended one said `@2`, made batches of 20 under the same names, and lost its first.

**Cause.** A first task in JSON is tied to the kind that flushed. All shipped tasks have one kind, so that tied it to nothing.

**Fix.** A flush carries the version of its run, the bank keeps it in the task's history, and a later run under another version stays parked.
A task that flushed under 6b514bc1 has no version on record, and keeps to the job's own program.

**Cost.** Four bytes in a flush, and a new version of the protocol.

**Test.** The one with `whichever_program` in its name, in `crates/cli/tests/end_to_end/new_code.rs`.
