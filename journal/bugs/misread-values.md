# Tasks and results arrived as other values

[A later design](../serde.md) has replaced the reading back of every task and the tries of results, and ended what this page calls open.

Each of these ended in `done`.

| what showed | cause | now |
|---|---|---|
| With `#[serde(skip)]` on a variant, a task got the next one. With `skip_serializing_if`, it got other numbers. | Only `Deserialize` was traced, the encoding has no names, and leftover bytes were ignored. | `Error::Misread` at the call. Leftover bytes are an error. |
| After a caught panic in `Serialize`, later children had wrong arguments. | Half a payload stayed among the packed children. | It is dropped as the panic unwinds. |
| A result that was passed on as a `serde_json::Value` named another table. | A reference is an index into the tables beside its own payload. | `emit` and `offer` refuse plain data that looks like a reference. |
| A result that was nested 300 deep could not be read. | CBOR is written to any depth, and read to 256. | A limit of 256, at the call. |
| `Some(None)` and `Some(())` were read as `None`. | CBOR has one `null`. | An error at the call. |
| A tuple was read as a shorter one, which shifted what followed. | Leftover bytes were ignored. | An error at the read. |
| `wait` printed `inf` as `null`. | JSON has no such number. | A string, as for bounds. A prover's continuation gets an error. |
| A `serde_json::Value` inside a result read `inf` as `null`. | That type does so in silence. | An error at the read, by a wrapper around the decoder. |
| Outside this workspace, one float in nine of a first task in JSON changed in its last bit. | Only the prover's crate asked for `float_roundtrip`. | `allback` does. |

**How a misread task is found.** No list of attributes would be complete, and hand-written code has the same faults. So the task is read back, and a hash of what its
`Serialize` says is compared before and after. Bytes are not compared: a hash map changes their order, and two values can have the same ones.

**Two holes,** which the review of that fix found. After one decoding of over 2 ms, most tasks of that type were spared, so what was found depended on a clock: now every task is read back, and a parent
pays for the decoding of all its children in turn. And the order within a text did not count, since that may be a hash map as JSON, so "1,2" could arrive as "2,1". Now it counts, unless the text is JSON whose
objects' fields have moved, or the order changes from one reading to the next. So a hash map with a fixed seed inside a text of another kind is refused, though it is sound: nothing tells it from a mistake.

**Not found this way:** a disagreement that shows only over 2,048 levels down. [The order of lists](reordered-lists.md) came later.
and a disagreement that shows only over 2,048 levels down.

**An `inf` under `flatten`, `tag` or `untagged`** was still read as `null`, since serde decodes those from a copy of its own. Its author found that by reading. If such a number has gone into that copy, the result is now
decoded again with other things in its place, and only a JSON value takes a list of texts but not one of bytes. That is two or three more decodings for each such number, of a result whose long collections are cut down to one part.
Beyond 256 MiB of those it is an error. So is an `inf` for an untagged `f64` that has a JSON value as another variant.
A tester of the fix found that sound results came to that limit: 900 infinities beside a text of 200 kB, 300,000 in a list, or 5,000 in a flattened map. Now long texts are cut too, a long list's numbers are tried once,
and a collection whose fields are needed keeps its ends. The test is `many_infinities_are_read_from_serdes_copy_by_a_type_that_holds_them`.

**Not chosen:** names in every task, which would make tiny tasks several times as large; and refusing whole types, most of whose values may be sound.

**Tests.** `allback/src/payload/tests.rs`, and `odd_uses::a_caught_panic_undoes_its_call_and_nothing_else`.

**Cost.** A task or result is serialized twice, so a `Serialize` that works only once is an error. So is a type whose `Deserialize` changes the value on purpose.
A search of empty tasks on one slot went from 2.84 and 2.90 to 2.46 and 2.64 million a second (dev profile, a shared machine) while only a few were read back.
That let a pair through which wrote an `i64` and read a `u64`. To read back every one costs about 0.35 µs more for each: the same search went from 1.96 and 2.66 to 1.30 and 1.31 million.
