# A flush's digest lost other children, and failed equal ones

**Found by** a model that tested [the digests of flushes](retry-dropped-a-refused-flush.md), which caused it.

**Showed as** `done` with 1 of 3 children that differed only in their tables. And after one crash a job failed whose task flushed the same set of clauses again.

**Cause.** The digest summed bytes, for the sake of sets. So `(1, 2)` passed for `(2, 1)`. But in another order a pickle's references to shared objects are other bytes, so it did not even serve sets.

**Fix.** Children are compared by value. A pickle is read as a graph, a text in JSON as its objects, and a Rust task with a hash table through its own type. Anything else must have the same bytes.
There are two digests, of which one must match: with each table as its id, and with those that the run has put as their contents.
A run that follows a flushing one asks its bank before it sends anything. So a mismatch is an error of the task, which keeps its children, and can catch that or be parked.
A run that uses a name on both sides of a checkpoint tells the bank, which then refuses equal children in the next try too.

| what lost | why |
|---|---|
| Compare all tables by id | It fails a task that puts its axioms anew in each run. |
| Ask each table's home what it holds, as `submit` does | Every flush and every large fan-out would wait for banks that it does not need. |
| Write every child's sets in order, as `submit` does | That costs microseconds for each object, and `spawn` cannot know that a flush will follow. |
| Run children that differ | Helpers that only look different would count twice. |

**What is left.** Children that mean the same but [are not equal](../../docs/checkpoints.md#equal-children) get the error, such as a list of a set's members. Nothing tells those from `(2, 1)`.
A name that is known to be spent, but has no digest of this kind, takes no children: the flush errs, also after a suspension. That fails a sound repeat across that one upgrade, but aloud.
Release 6b514bc1 kept only the names, and not whether a checkpoint had followed. Under such a name, a program that flushes further children after its checkpoint gives the bank the very same state and request as a sound task that never took one and is run again.
An error would fail every task that had flushed before the `stop`. So there the rule of that release holds: never use a name twice.

**Cost.** One more commit for each flush of a rerun. Each child that is flushed or sent ahead is read once more. 16 more bytes for each name, and 48 for each table on a worker. A new version of the protocol.

**Tests.** `python/tests/test_flushes.py`, and `a_repeated_flush_is_told_by_its_values_and_its_tables`.
