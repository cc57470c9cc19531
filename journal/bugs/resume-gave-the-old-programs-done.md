# `resume --program` gave the old program's `done`

**Found by** a model that tested the operator's tools.

**How it showed.** A copy was resumed, and found no proof. A second `resume` with a mended prover exited with 0 and printed the same, though no task had run in it.

**Cause.** A job that was done passed for a repeat of the same command, whatever the program.

**Fix.** A job keeps the likeness of the program that it was resumed with, until it is given another. Once it has ended, only that program is a repeat. To refuse every program would have failed true repeats.
Our first try compared the tables' bytes, which differ at each put. So the command passes a digest of the files.

**Cost.** A new field in the protocol and the state. A repeat is refused too if any file that travels with the program has changed, and in Rust and Python if the program was put anew. `Client.job` finds the job.

**Test.** The last lines of the test of `resume --program` in `crates/cli/tests/end_to_end/suspending.rs`.
