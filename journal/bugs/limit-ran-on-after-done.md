# A prover that said `done` within its limit was replaced all the same

**Found by** a tester of the clients.

**How it showed.** A prover found its proof after 4.5 s of its 5, and took 0.9 s to tidy up. The job was `done` with the result of the task that gave up.

**Cause.** After `done` the worker waited for up to 2 s to know that [no more will come](prover-late-line.md), and the limit's clock ran on.

**Fix.** The run ends at `done` or `error`, since [lines are numbered](../numbered-lines.md).

**Test.** `provers::a_provers_limit_ends_at_its_done`.

**Cost.** None.
