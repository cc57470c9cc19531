# An untagged result with a `u128` or an address became a later variant

**Found by** a model that tested the Rust client. [The first fix](score-under-a-tag.md) covered only `Score`.

**Cause.** Serde's copy gives no 128-bit integer, and has an address ask for its text. `untagged` drops that error and tries the next variant.

**Fix.** The dropped errors are of the decoder's type, which is now ours, so we see them made. Reading fails if the type has asked for such a value in vain, and the result has one.
An address shows by its form. A small `u128` does not, so a result with any has its first length or integer written in CBOR's longest form, which every decoder and every release reads as before.

| what lost | why |
|---|---|
| Fail whenever a `u128` is asked for | Serde's error does not say of which value, so the enum's other variants would be refused too. |
| Write each `u128` as a CBOR bignum | A list of small ones triples in size, and a reader of lists takes a bignum for its bytes. |

**Test.** `what_serde_cannot_read_from_its_copy_never_becomes_a_later_variant`. It also fails if serde rewords those errors.

**Cost.** Up to 8 bytes for such a result. A type with a variant that can never be read is also refused for another variant, if the result has such a value elsewhere.

**What was left.** The error of any other type with two forms looks like that of a variant which does not fit. So results now have [their readable form](../readable-results.md), and this fix serves only stored ones.
