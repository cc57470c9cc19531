# The search for rings stalled a leader by reading ahead

In a graph of 100,000 goals that each wait for 150, a leader served nobody for 0.5 to 1 s. [The docs](../../docs/banks.md) allow 200 ms.

- **Found by** the review of f82361c.
- **Cause:** at each goal that it came to, the search read up to 256 of its waits, to have them in the processor's cache. That counted as one step. On the way down it follows only the first of them, so one entry read 15 million in vain.
  Besides, waits that piled up were in one queue, which was copied whole as it grew. That took up to 260 ms.
- **Fix:** it reads four, and after that only as many as it has just followed at that goal. The queue is made of short ones. On a busy machine the longest stall fell from 651 to 129 ms, in one run each.
- **Regression tests:** `the_search_reads_few_edges_for_each_step_however_many_a_goal_has` in `crates/bank/src/bank/shared/tests.rs`, and `steps_keep_their_order_and_no_push_copies_many` in `inbox.rs` beside it.
- **Cost:** none that we know of.
- **What is left:** most of what remains is the kernel clearing fresh pages, which a busy virtual machine does slowly.
