# A tagged variant could not hold a table

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** `#[serde(tag = "kind")] enum Outcome { Proved(TableRef) }` could not be emitted: "it can be serialized only once".

**Why.** While a value is surveyed, a reference wrote a tuple, which `tag` and `flatten` refuse.

**The fix.** It writes a struct. The survey still hashes that as the tuple, because banks keep digests of flushes, and a repeated flush must match one from before an upgrade. A mention may now have further keys, so plain data with its three fields among others is refused too.

**Test.** `a_tagged_variant_or_a_flattened_field_may_be_a_reference` and `a_reference_is_surveyed_as_a_tuple_of_its_id` in `payload/tests.rs`.
