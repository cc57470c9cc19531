# Python lost the tables of a Rust result

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** A Python continuation returned a Rust task's result. The job was done, but its table was freed and its object deleted.

**Why.** `Output` kept tables only if they were listed under `tables`, as Python and provers write them. Any other reference arrived as a dict with a `table_index`, which Python then pickled past the check for bare mentions.

**The fix.** `Mentioning` takes every reference out of a result of unknown type. Python gets a `TableRef` in its place, and a prover gets the tables with the result. To refuse would have broken readers that want only the other fields.
Python does refuse a reference that shares its object with a `tag`, since no value can be both. It costs one more walk over each result.

**Test.** `a_prover_gets_the_tables_of_a_rust_result` in `provers.rs`, and `test_a_rust_results_table_is_a_reference` in `test_pools.py`.
