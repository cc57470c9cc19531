# What `cargo mutants` found

    cargo mutants -p allback-credit

It made 197 mutants of `credit`, of which 34 do not build. **66 survived the crate's own tests.** Nearly all were in what spilling, retiring and writing off need, which had been tested only through the bank.
[`tests/parts.rs`](../crates/credit/tests/parts.rs) now kills all but three, which change nothing:

| mutant | why it is the same |
|---|---|
| `Bundle::spend`: `units >= 1` | It gives back zero units of a book that still has one out. |
| `Pool::deposit`: `>=` | Of two equal shares, either may stay. |
| `Recount::conclude`: `units >= 0` | A book that balances is not kept. |

`bank` and `worker` have not been run. Their tests are the simulator's, so each mutant would cost minutes.
