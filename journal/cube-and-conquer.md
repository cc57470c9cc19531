# Cube-and-conquer: what to split on

The `cadical` crate has no look-ahead, so the example must choose its own variables. The measure is the CPU time of three
workers, added up, for two unsatisfiable formulas. These are single runs on a heavily loaded machine, so only large
differences mean anything. Unless it says otherwise, a cube is hard after 10,000 conflicts.

| way to split | Schur, 4 colours, 45 | van der Waerden, length 5, 178 |
|---|---|---|
| never: one CaDiCaL | 2.7 s | 27 s |
| the 3 variables that were in the most learned clauses | 3.0 s | unfinished after 139 s |
| the 1 such variable | 5.7 s | unfinished after 132 s |
| the 3 lowest-numbered variables in any learned clause | 5.5 s | unfinished after 137 s |
| **propagate, then two-sided Jeroslow-Wang, 4 times over** | 3.0 s, 129 cubes | 37 s, 673 cubes |
| the same, 6 times over | 2.2 s, 126 cubes | 64 s, 3,070 cubes |
| 4 times over, hard after 1,000 conflicts | 4.0 s, 1,631 cubes | 118 s, 22,356 cubes |

The wrong guess was that the solver's own conflicts would say where to split. It took ten lines and passed the tests, and at
the default limit it was at least five times worse than not splitting. Only comparing with one solver showed that.

The splitter's propagation only guides the choice. Both halves of every split go to CaDiCaL, so a bug there cannot turn into
a wrong `UNSATISFIABLE`. Each cube starts a fresh solver, which throws away what its parent learned: that is the price of
tasks that can be rerun anywhere, and it is why small conflict limits lose.
