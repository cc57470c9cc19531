# Layers: the server's crate, the bank's folders, and a context that knows no tasks

This page describes [9d16dd4c](README.md), which was never released.

**The problem.** The bank had 90 files side by side, and its server could read and write any of the 33 fields that it used.
In the API's crate, 30 files imported each other in a circle, so none of them could be read first. No behaviour and no format was to change.

| | before | after |
|---|---|---|
| Files directly in `bank/src/bank/` | 90 | 10, beside nine new folders |
| Fields of `Bank` that the server names | 33 | none |
| Largest circle of files in `crates/allback` | 30 | 9, all of `client/` |
| Circles among sibling modules there | four: of 10, 7, 2 and 2 | none |

A file counts as importing another if a `use` line or a path names an item of that file. Re-exports are followed, and tests are left out.

## The server

| how it reads the bank | |
|---|---|
| Public fields | The least change, but whoever has a `&mut Bank` to apply an entry could also write to it. |
| One method for each question | The best boundary. It needs a new method on `Bank` for each of well over a hundred questions, while `Bank` is to have fewer. |
| **One reader for each part** | Chosen: 33 methods of one line, in `bank/readers.rs`. The compiler now checks that only `apply` and a restore change the state. |

The records inside the parts, such as an `Identity`, still show their fields. The server gets only shared references to them.
The server's sources still count toward the hash that names a log's logic.

**Two things went wrong.**

- We thought that moving a file cannot change an encoding. But the protocol's version is a hash of the *text* of the encoded types, and nine of their variants spell out a module's path.
  Imports in `exchange/mod.rs` and `bank/mod.rs` keep those spellings, so the version is the same.
- A script refitted the planted bugs, by a three-way merge or else by `patch` with a fuzz of three lines. Of the nine that needed fuzz, two landed in the wrong function, and `git apply --check` accepted both.
  Only reading them showed it. Nor does that check compile a patch: `ack-before-replication` had named a field that was gone even before the move.

## The API's crate

The circle has one cause that cannot be removed: `Task::run` takes a `Context`, and `Context::spawn` takes a `Task`. All that either type uses was caught between them.

| option | |
|---|---|
| Split `Task` into a trait for its data and a trait for its code | It ends the cause, and breaks every user's `impl`. |
| Put the whole circle into one folder | The count of siblings would improve, and nothing else. |
| **Keep the context's fields apart from its methods** | Chosen. The fields and their types are in `run_state/`, which names no task. The methods stay in `worker/`. |

The order is now `table`, `node`, `run_state`, `task`, `shape`, `payload`, and then `worker` and `client`. Three functions changed shape for that. The stack of children is given a function that encodes, and not a task.
A table's clean-up is encoded before the node gets it. The sums of a flush are given each child's digests. All else only moved.

**What is left.** A `mod.rs` and its own children still name each other: nine files in `client/`, and two each in `node/`, `payload` and `task/`. And the methods of `Context`
call each other across the files of `worker/`, which no import shows. The speed of tiny tasks was not measured again. Their path has the same inlined calls.

## Deletions that a review had proposed

| | |
|---|---|
| The protocol's number that is raised by hand | Done earlier: it is a hash. |
| The wait before a repair | [Done earlier](../repair-at-once.md). |
| The lazy note, and the drain's second judge | Done earlier: [two syncs](../one-sync.md), and [one judge](../one-judge.md). |
| Founding from folders | Done [in another way](../first-start.md), which keeps users' scripts. |
| The search for backups | It does not hold. Backups from before [keys were kept apart](../keys.md) still contain keys, and all have their banks' logs. |
| The second way to know a repeat | Not done. Banks have stored the first tasks of running jobs in today's bytes, so a repeat across the upgrade would be refused. |
| The leaders' planner, of 112 lines | Not done. It changes where leaders run, and a fixed seat is [even only on some layouts](../spreading-leaders.md). |
| `/proc` parsed by hand | Not done. `procfs` is [stricter](../reading-proc.md), so each conversion changes what happens in a sandbox. It would save about 20 lines, in `worker/reporter.rs`, `worker/sampler.rs`, the prover's `parent.rs` and the replica's `fork.rs`. |
