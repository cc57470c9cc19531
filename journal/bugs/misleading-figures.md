# Three things that misled an operator

A tester of the operator's tools found them.

- **A new leader gave `tables_short` as 0** until its first sweep had ended, and operators go by that to stop the next worker. It now counts all the tables that it began with until then,
  so the figure is too high for some seconds after each election. The test is `a_new_leader_counts_every_table_as_short_until_it_has_looked`.
- **A table call that waited during a restore gave `Fenced`,** which invites a retry, and not `TurnedAway`. The client now looks why its identity ended. The test of restores has such a call, a `put_with`.
  At first it had only a plain `put`, which was never at fault, as a tester of the fix found.
- **`status` counted spares among the votes,** as in `5/7`. It now counts seats. The test that moves the first bank looks at it.
