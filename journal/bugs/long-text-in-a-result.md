# A result with a long text could not be read by the type that emitted it

**Found by** a tester of the clients.

**How it showed.** A text of over 4,096 bytes gave `invalid type: string, expected str`, if its type's `Deserialize` only borrowed it. So did such a key in a `serde_json::Value`. In a continuation that failed the job.

**Cause.** CBOR's decoder lends a text or bytes only if they fit in its buffer.

**Fix.** It is always asked for an owned one, which any visitor takes.

**Test.** `a_long_text_is_read_by_a_type_that_only_borrows_it`.

**Cost.** An allocation for each such text.

**The same held for a key under `#[serde(flatten)]`,** which serde asks for as a field's name. That is now read as any value, by a visitor that takes only texts and bytes.
The test is `a_long_key_is_read_under_flatten_and_a_number_is_no_fields_name`.
