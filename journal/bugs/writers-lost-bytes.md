# Python's writers lost bytes

**Found by** a tester of the clients.

- What a forked child wrote to its parent's writer was dropped in silence, or hung the child, which lacks the writer's threads. It now raises, as `cx` does there.
- A `put` with too many references had used up its writer. They are now counted first. A `put` that fails later, as for a fence, still uses it up.

**Tests.** `test_a_forked_child_is_refused_its_parents_writer` and `test_a_put_with_too_many_references_leaves_its_writer`.

A tester of the fix found that a shipped task failed if it put too many references, since only its worker counted them, and that ends the run. The task now counts them first, and gets the same `ValueError` as any other.
The second test runs shipped too. It costs one comparison.

That tester also found that a shipped task could not put a writer that its forked child had dropped, since the child deleted the file. A child now keeps all of its parent's files until it ends:
`test_a_writer_that_a_forked_child_has_dropped_can_be_put`.
