# A renamed field under `tag` or `flatten` is read as `None`

**Found by** a tester of the clients. **It is open.**

**How it shows.** A job emits `proof: Some(..)`, and a reader whose type calls that `witness` gets `None` and no error, if that type is under `#[serde(tag)]`, `flatten` or `untagged`.

**Cause.** There serde reads from a copy of its own, and drops what it has no use for. The wrapper that notes skipped fields sees only the copy being made.

**What was tried.** A reader's type need only be `Deserialize`, so it can only be probed with other inputs, as it is for infinities in such a copy.
Which inputs it takes does not tell. A struct with the field `a`, which skips `b`, takes just the same as an untagged enum of a variant with `a` and `b` and one with `a` alone, which reads `b`, and is sound.

That does not show a fix to be impossible, as a tester of the fix found. Serde makes errors of the deserializer's own type even in a variant that it then passes over. Given `b` twice, the enum made a `duplicate_field`, and the struct none.
But nor did a type that keeps `b` in a flattened map, which is sound too. That needs further probes, which a map that takes any key and any value would pass as well. And each probe reads the result again, for each of its keys.
So a fix would refuse some sound types, and slow down all such results. It was not built. The type itself can tell, with `#[serde(deny_unknown_fields)]`.

**Test.** `known/programs/renamed_field_under_a_tag.sh`, which is expected to fail.
