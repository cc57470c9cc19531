# What serde's two directions must agree on

**The problem.** Two checks kept values from changing on their way. [Every task was read back](bugs/misread-values.md), up to a hundred times [if an order had changed](bugs/reordered-lists.md), and a tagged result was
[read again with each of its fields altered](bugs/renamed-field-under-a-tag.md). They made `uts` about 1.5 times slower, and such results 20 to 100 times. They still left six known issues, since both had to guess what a user's code meant.

## Tasks

**The rule.** A task arrives as its own `Deserialize` reads what its `Serialize` wrote. The runtime's part is only that the one is handed the values that the other gave, which an encoding without names does not ensure.

| option | |
|---|---|
| Read back every task | It cannot tell a set's new order from a mistake, and is slow. |
| Read back only in debug builds | A skipped variant would be a wrong answer in release builds. |
| Read back the first few of each type | Tried before: it let an `i64` through that was read as a `u64`. |
| **Compare each value with the traced shape as it is written, and read back if that fails** | Chosen. |

The trace that gives a type its [kind](task-shapes.md) already says what `Deserialize` asks for in each place (`shape/layout.rs`). Two things in it prove nothing, so values of such types are read back:

- **Aliases.** Serde lists them among the names, so an alias before a skipped variant puts the later ones at just the positions that `Serialize` gives, and not at those that `Deserialize` reads.
- **Hand-written visitors,** which may choose what to read by what they have read. The trace sees only its few made-up values.

A task that is read back is compared but for the order in its lists, maps and texts, since the encoding never changes that. Such a task is still refused if its `Deserialize` changes a value on purpose, though the rule would allow it.

**A first task's hash tables** are sorted, so that a repeated `submit` is known. That is safe only if no two are columns that must stay in step, which took a reading for each place in the task, and was given up for large trees.
Now the tables are numbered, and each reading repeats a member in those with one bit of their number: 15 readings for 32,767 tables.

## Results

Under `tag`, `flatten` and `untagged`, nothing shows what serde skips. So the value is written again (`payload/lost.rs`). The same bytes end the check. Otherwise the two are compared map by map, which also finds an infinity that has become `null`.

**Keys alone were not enough.** An alias, a `skip_serializing_if` and a variant with `#[serde(other)]` all lose a key and are sound. A value that shows under a new name counts as read.
For the rest, one field is spoilt and the result read again. Where the old tries gave up they accepted the result, and these refuse it.
None is made more than ten maps deep, where an untagged tree would backtrack for ever, so none has to be broken off by unwinding.

**The price** is that a reader's type needs `Serialize`. Rust cannot ask whether a generic type has it, so the old way could not stay for those that lack it. Two types in our own end-to-end tests had to add it.

**Two shortcuts were wrong.** A null or empty field too deep for a try was let through, and one try stood for all maps that looked alike. The old tries had caught both: an empty proof became no proof, and so did one whose
type looked like its neighbour's, which read that field and did not write it. Spoiling all such fields at once shows only that some are read. So a value that is not written again now takes a try of its own, and is an error when there is none left.
The price is that one result with hundreds of such fields is refused, with the cure. Only a null still goes by its class, since it holds nothing.

## What each gained

`bench uts --tree T1L` has 102 million tasks. One worker had four cores of a busy machine, and release builds ran alternately:

| | five runs, in seconds | median |
|---|---|---|
| every task is read back | 5.86, 6.41, 6.26, 6.81, 7.30 | 6.41 |
| compared with its shape | 4.83, 4.55, 4.64, 5.02, 5.38 | 4.83 |

That is 1.33 times as fast. The encoder and its check together are now under 6% of the profile.

Tagged results, by `time_of_reading_tagged_results` in an optimised development build:

| | with the tries | by their own type | by one with a further field |
|---|---|---|---|
| one variant | 10.6 µs | 0.8 µs | 3.7 µs |
| a list of 40,000 | 627 ms | 27 ms | 150 ms |
| a tree of 15 nodes | 1.6 ms | 15 µs | 48 µs |
| one of 32,767 | 2.6 s | 57 ms | 259 ms |

**A wrong guess** was that the code would shrink a lot. It went from 1,870 lines to 1,680: the guesses are gone, but each wrapper around serde takes 200 lines, and there is one more.
