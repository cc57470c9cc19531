# A renamed field under `tag` or `flatten` was read as `None`

[A later design](../serde.md) has replaced the reading back of every task and the tries of results, and ended what this page calls open.

**Found by** a tester of the clients. It is fixed for the usual types, and **open for the few below.**

**How it showed.** A job emits `proof: Some(..)`, and a reader whose type calls that `witness` got `None` and no error, if that type was under `#[serde(tag)]`, `flatten` or `untagged`.

**Cause.** There serde reads from a copy of its own, and drops what it has no use for. The wrapper that notes skipped fields sees only the copy being made.

**Fix.** A reader's type need only be `Deserialize`, so it can only be tried with other inputs. Which of those it takes does not tell: a struct with the field `a` takes the same as an untagged enum
of a variant with `a` and `b` and one with `a` alone. But serde makes errors of the deserializer's own type even in a variant that it then passes over, as a tester saw, and those are now noted.

If serde has copied a field of a result, or of a first task in JSON, each map in it is tried:

1. With one more key, of bytes that are no text. If that changes the errors, the type is a map or has `deny_unknown_fields`, and drops nothing.
2. With each of its keys twice. A struct complains of a field of its own. If the errors stay the same, and the key's value can be spoilt and left out as well, nothing reads it.
3. With other things in its place. A type that takes anything, such as `IgnoredAny`, and a variant with `#[serde(other)]` are there to drop what they get, and are let be.

What remains is the error that a plain struct gives: the type has no field of that name. Long lists are cut short for these tries, but only a try of the whole result can refuse it.

**The fix first made a sound result take for ever,** as a tester of it found. If two variants of an untagged enum have the same recursive field, a try that fails deep in the tree makes each level above it read the rest again.
A chain of 20 steps took 8 s, and each further step doubled that. Now a try is broken off, by unwinding, once it has made 16 times as many errors as the result has bytes and its own reading made errors, and 1,024 more. The result is then accepted.
With `panic = "abort"` it cannot be broken off. The test is `a_deep_untagged_tree_is_read_though_a_try_would_backtrack_for_ever`.
The older tries for an infinity in such a tree had the same flaw. One of those that is broken off counts as refused: `an_infinity_deep_in_an_untagged_tree_is_read_or_refused_without_backtracking_for_ever`.

**Tests.** `allback/src/payload/dropped/tests.rs`. Five of them fail without the fix, and the others hold it to sound types.

**Cost.** Other types are read once, as before. These are read several times for each field, with inputs that nobody sent. A `Deserialize` that panics at those is accepted, but its panic is printed.
Measured once, in a build for tests:

| result | bytes | one reading | with the tries |
|---|---|---|---|
| a tagged variant of two fields | 21 | 0.6 µs | 12 µs |
| one with 300,000 numbers | 900,000 | 23 ms | 46 ms |
| a list of 40,000 of the first | 840,000 | 25 ms | 550 ms |
| a tagged tree of 15 nodes | 306 | 11 µs | 1.2 ms |
| one of 32,767 | 685,000 | 84 ms | 3.7 s |

A `ciborium::Value` or an `IgnoredAny` that is itself marked `flatten` takes any key and any value, just as a struct that drops them does, and is now refused. Flatten a map of those with `String` keys, or a `serde_json::Value`.
A *struct* with `#[serde(tag)]` writes a tag that it never reads. It was refused before, and now is inside an untagged enum too. Make it an enum of one variant.

**What is still open.** Where the tries cannot tell, the result is accepted, since a sound type must not be refused:

- In a flattened enum with `#[serde(other)]`, a variant that reads none of the result's fields answers every try as that one does. `known/programs/renamed_field_under_a_tag.sh` shows this, and is expected to fail.
- A variant of an untagged enum that is passed over may complain of a try in another way than of the result, and so seem to read the field.
- Each try of a tree reads all of it, so the tries are bounded. Maps with new keys get 1 MiB and 64 times the result's size. The others get 32 KiB and 8 times, those with a new tag first. The rest are not tried, nor any after a try that was broken off.
- Nor is a struct that is a map's key, or a first task in JSON with a part that is read otherwise from CBOR, such as an address.

The type itself can always tell, with `#[serde(deny_unknown_fields)]`.
