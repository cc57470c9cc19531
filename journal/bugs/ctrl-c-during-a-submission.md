# Ctrl-C during `run`'s submission left the job running

**What happened.** The bank was away for a second, and Ctrl-C interrupted the submission. That carried on by itself, and started a job under a random name that nobody cancelled.
By reading, a shipped submission also raised `Fenced` if the client was fenced after it had put the program.

**What found it.** A tester of the clients.

**The fix.** `run` keeps the submission's outcome, and after Ctrl-C cancels the job once that is known. A program that a fence has voided is put anew.

**What is left.** A process that exits before the cluster is back cannot cancel anything.

**Regression tests.** `test_ctrl_c_cancels_a_run_whose_submission_is_under_way` and `test_a_program_that_a_fence_has_voided_is_put_anew`.
