# A graph of goals was walked again for each ring in it

In a random AND/OR graph of 500,000 goals with cycles and priorities, no task ran and no verdict came for 50 s to minutes, without any fault. That broke P5.

- **Found by** the review of f82361c. Its author found the second and third causes, by reading.
- **Cause:** three, each of which made the time grow with the square of the graph.
  1. Each ring that was told withdrew waits, and the bank worked out anew what was wanted, and at what priority, for all that hung on them. That was most of the graph.
  2. The search for rings forgot a group as soon as anything in it changed. So it walked a huge ring again for each small one that this waited for.
  3. It also walked a huge ring again for each small one that came loose from it.
- **Fix:**
  1. Losses and rises are worked out within an allowance, which is a fifth of the time in which tasks run. Losses that have to wait are worked out together. What is wanted is still known at once, so no job waits for this.
  2. A group that has changed is searched to its end, and only then again.
  3. Short probes start from where the graph has changed. They take as many steps as the search has wasted, and more while they find rings.
- **Regression tests:** `nor_does_a_random_graph_with_cycles_and_priorities` and the two after it in `crates/bank/src/bank/shared/stories.rs`, one for each cause. `goals_are_parked_though_the_graph_had_to_rest` and `needs_and_rings_are_those_of_a_plain_search` check the new parts.
- **Cost:** after a withdrawal that touches millions of goals and waits, the next is acted on only some seconds later, and goals that nobody wants may start meanwhile. A graph's state in a snapshot has changed.
- **What is left:** no linear bound is known for the third case, which is that of the well-founded semantics of logic programs. A ring of over 65,000 goals and waits that comes loose costs a whole search,
  and so may one among thousands of goals that lose a wait at once. A graph at the limit can have a few hundred of the first kind.
  And even linear work waits for memory at each step: on a busy machine, a random ring of a million goals still left 9.5 s without a task. [That is less now](rings-waited-for-memory.md).
