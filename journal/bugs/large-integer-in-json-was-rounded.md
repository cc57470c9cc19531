# An integer in a task in JSON was rounded

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** A `serde_json::Value` in a task got 2^64 + 1 as a float, though the manual promises an error.

**Why.** serde_json rounds before any visitor sees the number, and only provers' results were checked by their text.

**The fix.** The reader notes each large float that goes into a `Value` or into serde's copy. Only then is the text searched for an integer that rounds to one of them. To refuse every wide integer would have refused a `u128` field.
It costs this: under `tag`, `flatten` or `untagged`, even an `f64` field refuses such an integer.

**Test.** `no_integer_in_a_task_in_json_is_rounded_unless_a_float_reads_it` in `payload/tests.rs`.
