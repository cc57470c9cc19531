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

## When splitting is hopeless

CaDiCaL proves in 0.4 s that a 128-bit adder is associative, because what it learns of one carry serves the next. Each cube must learn that anew, and the example
had no answer after a minute. No choice of variables helps, and a larger limit on conflicts only moves the cliff to a larger adder.

So one slot now runs CaDiCaL on the whole formula, with no limit, and the first answer wins. That bounds the time by plain CaDiCaL's, and costs one slot. Seconds on
an otherwise idle 32-core machine, with workers of one slot, from the client's start to its answer:

| | CaDiCaL alone, 3 runs | cubes only, 8 workers, 1 run | **the race, 8 workers,** 3 runs | the race, 1 worker, 1 run |
|---|---|---|---|---|
| adder, 128 bits | 0.45 to 0.47 | unfinished after 40 | 0.49 to 0.51 | 0.63 |
| adder, 256 bits | 1.2 to 1.5 | | 1.3 to 1.4 | 2.0 |
| Schur, 4 colours, 45 | 2.1 to 2.3 | 0.8 | 0.64 to 0.76 | 2.1 |
| van der Waerden, 5, 177, which has a model | 1.2 to 1.3 | 0.5 | 0.3 to 0.8 | 1.4 |
| van der Waerden, 5, 178 | 21.2 to 21.5 | 4.3 | 4.6 to 4.8 | 21.6 |

The price is that the unsplit solver starts over if its worker dies, and that on formulas like the adder the other slots work in vain.

## Reading DIMACS

Our own reader ignored the header's counts, as many solvers do. But a file that is cut short at a line's end, or whose lines lack their 0, is still a formula, with fewer or longer clauses.
So `cubes` said `SATISFIABLE` of an unsatisfiable one, and a stray 0 at the end made it say the opposite. Only the count of clauses shows either.

| reader | counts | |
|---|---|---|
| `rustsat` 0.7 | not tried | It takes each line for one clause, so a clause over two lines would be misread |
| `varisat-dimacs` 0.2 | not tried | Its author's later library is the next row |
| **`flussab-cnf` 0.3** | held, but for a count of 0, which we check | Its errors have a line and a column. It wants a line's end after each clause, so we put one there first: line numbers are then too high in a file whose clauses share lines |

`niffler` undoes gzip and xz by the first bytes, and `encoding_rs` a byte order mark. The price is that a file whose header is merely wrong is now refused too: nothing tells it from a damaged one.

## A refutation that is checked

The Rust binding of CaDiCaL cannot write a proof, but it tells of each clause that is learned from a conflict. Those are a RUP proof if the solver derives nothing else.
So `--checked` uses the configuration `plain`, and turns off on-the-fly subsumption, which that leaves on. An outside `cadical` and `lrat-check` would allow all simplifications, but every worker would need both.

The client checks the cover, from the job's results, so that no worker is trusted with it. A scope's continuation could hold few leaves, and would be one more machine to believe.

At first a rejected cube was spawned anew. But a liar is always idle, and could take it again. The checker now solves it in the same run, which is sure not to be on the liar's host.

`waerden 5 178` on three slots, one of them with `--lie`, took 66 s at a load of 60 on the machine. It had 646 leaves, and 272 proofs were rejected. The liar had 953 of the 1,679 counted runs.
