# Nothing ran for seconds while a large ring of shared goals was told

Goal i waits for 2i+1, 2i+2 and (i-1)/2, and has no continuation. With 1.5 million goals, no task ran and no verdict came for 5.3 to 9.6 s, without any fault. That broke P5.

- **Found by** an outside check.
- **Cause:** three. Every step of the search, the telling and the answering looked in B-trees of millions of entries. Waits piled up in the graph's inbox faster than it took them. And the search began
  again from the top after each ring that it found, which is quadratic for a line of rings.
- **Fix:** linked lists, no more goals started while waits are piled up, and a search that goes on after a ring. [The journal](../shared-results.md#no-task-runs-while-a-ring-is-told) has the figures, and what remains.
- **Regression tests:** `the_largest_ring_leaves_no_long_stretch_without_a_task` and the three after it in `crates/bank/src/bank/shared/stories.rs`, `sim/tests/shared.rs`, and the black-box scenario `search-ring`.

## Answers without a ring

[15 million waits that are answered in one go](../../known/verdicts/dense_goals.sh) still take too long. A profile had 30% of the time in waiting for memory, and 18% in copying results of which there were none.

| on one bank's state, on a busy machine | seconds of a core |
|---|---|
| one waiter in each action | 5.4, 6.0 |
| **32 in each, if the goal has no results** | 3.7, 4.1 |
| the same, reading single words ahead and with the arena's removal inlined | 5.0 to 5.4, beside 5.0 and 7.6 for the first row, so it was dropped |

About half of what is left is three cache misses for each edge. To avoid them, an answered edge would have to stay until its waiter ends, and the search for rings would have to pass over it. That was not built.
Nor was a lower limit on waits, which would turn a right answer that is seconds late into a failed job.
