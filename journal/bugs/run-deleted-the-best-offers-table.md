# Rust's `run` freed the optimum's table

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** `Client::run` gave a bound's result as JSON, and deleted the job. The table with the optimal tour was gone.

**Why.** It read bounds with `best_json`, which takes no tables.

**The fix.** `RunOutcome::best_tables` has them, and they are read under the same guard against fences as the results. To change the type of `best` would have broken every caller. It costs one more question for each bound.

**Test.** `run_gives_the_tables_of_the_best_offer` in `bounds.rs`.
