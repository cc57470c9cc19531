# The parts of a bank

## The problem

`Bank` had 203 methods in 23 files, and any of them could touch any field. So an invariant such as "a continuation can always be found by its job" could be checked only by reading all of them.

## What we did

A part is a type in a file that does not name `Bank`. Its fields are private, its first lines say what it keeps true, it is handed the ledger if it needs one, and it returns what must happen elsewhere.

| type | keeps | returns |
|---|---|---|
| `Jobs` | names, results, limits, one verdict each | why a job must fail; the verdict to announce |
| `Scopes` | continuations and results | `Filed`, `Closed` |
| `Cancelled` | what is ending early, and what is left to sweep | news for workers |
| `Pins`, `Containers` | the shares under names, and inside tables | shares |
| `Goals` | owners, seen keys and their blobs, who is swamped | whether each goal is the first |
| `Unplaced` | the children of very wide tasks, and the scopes that they are still to join | the next part of them |
| `Sums` | counts and credit for other banks, added up | what to send |
| `Channels` | outboxes, and what has come in | batches; whether one is the next |
| `Queues` | the tasks that wait, by kind, in memory and on disk | tasks |
| `HeldTasks` | one worker's tasks, and the sums over them | tasks |
| `RemoteCalls` | what one worker has asked of tables' homes | the first answer to each |
| `Recounter`, `Departure`, `Retirees` | how far a write-off or a retirement has come | the next part of a count; whether accounts may leave |

What is left in `Bank` carries effects from one part to another. That is still over 200 methods, and the crate is longer for the accessors and tests. The ledger, identities and channels are not behind one type, an `Identity` still shows half of its fields,
and the steps of a removal still reach into every part, since an account that moves takes something from each.

A worker's `Tasks` is one part in several files. Splitting it further failed on paper: a task's state, its place in the queue, its slot and the changes that name it must move in one step, and
separate types would each have needed the others. So its fields are private to its folder, and the lender, the borrower and the scheduler only read them.

## A part for each job

Those types each kept a piece of every job, so a cancellation visited all of them, and a job had no place for anything of its own, such as a weight. Its queues and its graph are now in a `JobPart`. A ready queue is only a name, with a list of
the jobs that take turns in it. No entry goes through all parts.

Scopes stayed outside, by their ids: reports, closings and cancellations name only the scope, so the bank would have needed a second map of the same size. Seen keys and lemmas stayed too, since jobs share their files.

## Chores

An entry ended in twenty steps, and a step that came too early in the list cost a whole entry, or was called twice. Ten of them are now *chores*, each of which says whether it is due. They go round until none can run, and the same
list says whether the bank needs another entry. What is left are four stages: take stock, do the chores, send on what waits, and tidy.

## One budget

Each kind of deferred work had a whole entry's budget to itself, so an entry could take as many times as long as there were kinds waiting. Now those that wait when an entry's commands have been applied get equal parts.
Handing each what the last had left would be tighter, but the first could starve the rest, and closings come last. A kind that first gets work in the middle of an entry gets a part on top.
Spilling stays outside: it must move more than an entry brings.
