# Some results of a job that was done could not be read

**What happened.** `allback wait` exited with 1 for a Rust result whose map had tuples or `Option`s as keys. Nor could a Rust client or continuation read it: `serde_ignored`, which looked for fields
that a type lacks, refuses such keys. Python could not read such keys, nor an integer beyond 64 bits.
And a Python result with the keys `table_index`, `len` and `nesting` was taken for a table reference, and failed its job.

**What found it.** A tester of the clients.

**The fix.** The runtime finds skipped fields by itself, and names one without the path to it. In JSON such a key is the text of its own JSON, and in Python a tuple. Python reads large integers. That dict is pickled.

**Regression tests.** `payload::tests::a_result_with_keys_of_any_type_can_be_shown` and `test_a_result_may_have_the_keys_of_a_reference`. What Python reads of Rust's was tried by hand.
