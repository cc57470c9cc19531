# A result with a `Score` under a tag could not be read

**Found by** a model that tested the Rust client. Under `untagged`, the result silently became a later variant.

**Cause.** Results are written in their compact form. Under `tag`, `flatten` and `untagged`, serde reads from a copy that calls itself human-readable and has no 128-bit integers.

**Fix.** `Score` reads both of its forms, so stored results open too. For other types the error names the cause and the cure: the same result reads whole as a plain struct.

| what lost, for `IpAddr` and `u128` | why |
|---|---|
| Refuse them at `emit` | An untagged variant leaves no trace in a serializer, and `emit` cannot read back a type that has only `Serialize`. |
| Refuse them under `tag` alone, which a serializer can guess | It fails jobs that work today, since their results are read as JSON or from Python. And only `untagged` misreads in silence. |
| Write results as human-readable | It changes what every other reader gets, and `u128` still fails, as it does with `serde_json`. |

**Test.** `a_tagged_result_keeps_its_score_and_says_how_to_read_what_serde_cannot`. `untagged` was [mended later](untagged-result-became-a-later-variant.md).
