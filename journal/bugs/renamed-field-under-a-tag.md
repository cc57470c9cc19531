# A renamed field under `tag` or `flatten` is read as `None`

**Found by** a tester of the clients. **It is open.**

**How it shows.** A job emits `proof: Some(..)`, and a reader whose type calls that `witness` gets `None` and no error, if that type is under `#[serde(tag)]`, `flatten` or `untagged`.

**Cause.** There serde reads from a copy of its own, and drops what it has no use for. The wrapper that notes skipped fields sees only the copy being made.

**Why it cannot be fixed here.** A reader's type need only be `Deserialize`, so all that can be learnt of it is which inputs it takes. That is how infinities are found in such a copy.
But a struct with the field `a`, which skips `b`, takes just the same inputs as an untagged enum of a variant with `a` and `b` and one with `a` alone, which reads `b`. To refuse the first would refuse the second, which is sound.
Only the type can tell, with `#[serde(deny_unknown_fields)]`.

**Test.** `known/programs/renamed_field_under_a_tag.sh`, which is expected to fail.
