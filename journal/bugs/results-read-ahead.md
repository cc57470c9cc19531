# Python's `results()` gave references that were already void

**Found by** a tester of the clients.

**How it showed.** After a client's fence, up to 256 results came with tables that raised `Fenced`, though the job still had them.

**Cause.** A thread fetches results ahead, so that Ctrl-C can interrupt the wait. It also took their references, under the identity of that moment.

**Fix.** A result's references are taken when the program asks for it.

**Test.** `test_results_that_are_read_after_a_fence_have_live_references`.

**Cost.** A result with tables waits for its round trips to the bank in `next`, which used to overlap with the caller's work.
