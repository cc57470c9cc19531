# Task shapes

**The problem.** Workers whose task type had two `u32` fields swapped ran one job together. It ended `done` with 1,412
leaves instead of 8,192: a kind was a hash of the name alone, and postcard has no field names.

## Knowing the shape

| Option | Why not, or why |
|---|---|
| Encode tasks with their field names | Every tiny task would pay for it, and a mismatch would be an error after delivery, not a wait before it. |
| A derive macro | Every type inside a task would need it too, other crates' included. |
| A hash of the executable | Any rebuild would strand running jobs, and a client is often another program. |
| `serde-reflection` | By its documentation, each nested enum must be traced by a call of its own, an enum's first variant must not recur, and types are keyed by bare name, so `Result<u8, u8>` and `Result<u8, u16>` clash. We have only the outermost type. Not measured. |
| **Our own tracer** | Chosen. It steers one decoding to each part not yet seen, and tells types apart by their visitor's `TypeId`. |

A type can refuse made-up values. Struct fields are therefore given by name, one in each decoding, so a refusal hides no other
field. In a tuple or a map it can. Going on with half a shape would bring the bug back in silence, so such a type must declare a version.

## How wide a kind is

With 32 bits, an upgrade of a program with 100 types has 100 × 100 chances in 2³² that a new kind equals an old one: 2 in a
million, for a wrong answer. With 64 it costs 3 more bytes for each logged task. 16 of the bits depend on the name alone, so that
a bank can name a waiting task after the last worker of its shape has gone. That leaves 2⁻⁴⁷ for two shapes of one name.

## What it costs a tiny task

A kind used to be a constant. Now each thread remembers that of the type it spawned last. We guessed that this was free, and a first
comparison on 32 cores was too noisy to disagree. On three cores, `uts --tree T1L` showed a loss of 5%. Two changes won it back, and were
measured only together: a packed child keeps its payload's length and not its two ends, and a burst remembers its last handler.

| Millions of tasks a second, in turns on an idle machine | before | after | runs of each |
|---|---|---|---|
| As first written | 26.6 (26.1 to 27.0) | 25.3 (24.6 to 25.5) | 7 |
| With the two changes | 26.6 (26.2 to 27.2) | 26.9 (26.6 to 27.3) | 5 |

## Where an unmatched task waits

A worker that hands such a task back is simplest, but it is idle and hungry, so it would be sent the task again at once. Instead the
surplus holds only kinds that all of a bank's workers know, and the rest wait by kind. A cluster of like workers pays one look-up
for each placed task. Two more loops had to be cut: an idle worker or bank of another version made busy workers shed tasks
that only they could take back, and shelves, which do not say of what types their tasks are, did the same. The first took a simulated job from 65 log entries to 273. Mixing by shelves
is simply off while workers differ.

A type that no worker knows used to fail its job. It now waits as well, since a bank cannot tell a misspelling from an upgrade
whose first new worker is still starting. `submit --wait` says why after a second.

## What else was of this class

Results and JSON have names, so order is harmless there. But serde skips unknown fields, and a renamed `Option` read as `None`. That
is now an error. A prover's program can be replaced on disk under a running worker, which now notices the new greeting and stops.

## Details that the manual leaves out

[The manual](../docs/versions.md) has what a user must do. These details hold too.

- A task's digest is of the module that calls `allback.task`, and of your modules that its `import` statements lead to. In an installed package, it is of that package.
- Functions and classes in arguments go by name, so a task fails on a worker that has other code than the job's client for any of the user's modules. For a first task in JSON, the first worker stands for the client.
- A worker starts no job once one of your libraries has changed on its disk, or a file that it has read and that is not in the task's digest: that may act on the task.
- Once its tasks have started programs, or imported or opened your modules, a change to any of those files fails them.
- A first task in JSON that has flushed stays with the version that did, since another could give the same names to other children.
- Of two shapes of one name in a Rust worker, the status calls the earlier `goal (earlier)`.
- A Rust type's shape is found by decoding it from made-up values. Recursive and generic types are fine, and so are fields that check their values. But a tuple element or a map key that refuses every made-up value hides what comes after it.
- To find a `Serialize` and `Deserialize` that disagree, each value is compared with the type's shape as it is written. Where that proves nothing, as with an `alias` or a hand-written `Visitor`, the task is read back, and must then be the same but for the order in its lists, maps and texts.
- A type with two forms, such as `IpAddr`, writes the form that it gives JSON.
