# Nothing ran for seconds while a large ring of shared goals was told

Goal i waits for 2i+1, 2i+2 and (i-1)/2, and has no continuation. With 1.5 million goals, no task ran and no verdict came for 5.3 to 9.6 s, without any fault. That broke P5.

- **Found by** an outside check.
- **Cause:** three. Every step of the search, the telling and the answering looked in B-trees of millions of entries. Waits piled up in the graph's inbox faster than it took them. And the search began
  again from the top after each ring that it found, which is quadratic for a line of rings.
- **Fix:** linked lists, no more goals started while waits are piled up, and a search that goes on after a ring. [The journal](../shared-results.md#no-task-runs-while-a-ring-is-told) has the figures, and what remains.
- **Regression tests:** `the_largest_ring_leaves_no_long_stretch_without_a_task` and the three after it in `crates/bank/src/bank/shared/stories.rs`, `sim/tests/shared.rs`, and the black-box scenario `search-ring`.
