# Results in their readable form

## The problem

Many types have two forms in serde: an `IpAddr` is a text for JSON, and four numbers for a binary format. CBOR asks for the compact one. But under `tag`, `flatten` and `untagged`,
serde first reads into a copy of its own, and that copy always asks for the readable one. Under `tag` the result could then not be read at all. Under `untagged` the error was dropped, and
`Id(5)` came back as `Count(5)`, in silence. [An earlier fix](bugs/untagged-result-became-a-later-variant.md) knew the six address types of the standard library by their errors' words, and no other type.

## The options

| | |
|---|---|
| Read the result back at `emit` | `emit` has only `Serialize`. And `Id(5)` and `Count(5)` write the same bytes, so even a reader would see nothing. |
| Note that a type asked for its form, and refuse such a result if serde copies any of it | It needs no new encoding, but refuses results that work: a `Uuid` beside a tagged enum, say. |
| Write the readable form, and mark only the results in which a type has asked | Other results keep their bytes. But a task that passes a result on as plain data drops the mark, and a type whose two forms are both numbers is then misread. |
| **Write every result in the readable form, after one byte that says so** | chosen |

The byte is 0xfc, with which no CBOR begins, so no stored result can be mistaken for a new one. A CBOR tag would have done too, but a user's own type may write any tag.
A result with a 128-bit integer begins with 0xfd, which replaces the trick of writing its first length in the longest form. Results without either byte are read as before.

It costs one byte for each result. Other languages and `allback results` now see `"127.0.0.1"` where they saw `{"V4": [127, 0, 0, 1]}`.

## What no runtime can tell

In each of these a sound program gives allback the very same bytes, so they are rules in [the manual](../docs/versions.md#results-and-first-tasks-in-json).

- **Two variants that write the same.** `Name("127.0.0.1")` and `Host(127.0.0.1)` write the same text. Only the second asks for its form, but so does an `IpAddr` that a sound program means to read as a `Name`. `serde_json` gives the first variant too.
- **Another language's number.** Python's `5` has no width. It is what a program emits that means the later `u64` variant.
- **A result that is already stored** in a compact form of the user's own, or with a `u128` from before d30d071b. Its bytes are those of the later variant. To refuse all that might be would make sound stored results unreadable.

A `u128` under `tag` is still an error when it is read, since serde's copy has no such integer.
