# A prover's task: its cost, and whether it follows its table

**Following.** A Rust or Python task that seldom reads goes to its table's other readers, where that is cheaper than the fetch. A prover's always fetched, because the protocol cannot stop a task. By a model of the main job, provers on 4,000 machines would then move 5.5 TB, against 2.7 TB.

| option | |
|---|---|
| Answer `map` with a word that ends the task. | No process is lost, but every prover that exists would misread it. |
| Decide before the prover gets the task. | Only types that seldom read follow, so nothing tells which task will. |
| **End the prover, and count its start toward the move.** | It needs no change to provers. One that takes 3 s to greet moves only for tables of over 450 MB. |

State that a prover builds after its first line is not weighed, and is lost in a move. The gain was not measured on a fleet.

**The cost of a task** was 100 to 360 µs under version 1 of the protocol, nearly all in `/proc`. Version 2 had already removed that, so nothing was changed.
A prover in C made a binary tree of 524,287 empty tasks on one worker of four slots, at commit 6d647472. All shared four cores with the bank, on a machine whose other cores were busy. Three runs each, in core time for a task:

| | µs |
|---|---|
| allback, with the prover and the replicas | 15.7 to 17.0 |
| of that, the worker's own processor time | 8.3 |
| a plain loop that gives the same prover a line and reads its answer, over sockets | 6.3 to 10.0 |
| the same over pipes | 5.0 to 5.9 |

Pipes would gain up to 4 µs, but have no timeouts, and a `poll` before each read would take part of that back.
