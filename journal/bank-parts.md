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

Its scopes, its goals and their owners, its unplaced children and its early results followed. Each of those had kept its own sums by job, and its own list of the jobs with work. Now every change goes through
`JobParts::change`, which compares the part before and after and keeps all such sums and lists. The part says what it counts toward the frontier and toward its window. Three things came of that:

- **Jobs take turns to have their children placed.** There had been one line for all, so one child could wait behind millions of another job's.
- A scope that nothing follows has no record. Its results go when its continuation does, and no method has a case for a missing continuation.
- The queued tasks of a job whose home is lost are now found. The search for them had left out the queues.

Reports, closings and cancellations name only the scope, so one map still leads from a scope to its job. We had feared that it would double the cost of a scope. It replaces the index of scopes by job, and the two designs were not timed against each other.
Seen keys and lemmas stay outside, since jobs share their files. So does the list of shut windows, which also depends on the channels.

## Fewer methods

| | methods of `Bank` | of `Leader` |
|---|---|---|
| before | 248 | 73 |
| with each method that needs only a few parts moved to the one whose state it changes | 199 | 58 |

We wanted 60. Most of the rest call `place`, `drop_task`, `send_home` or `cancel`, which call each other and so reach every part. A view of the bank for each file would reach 60 and hide nothing, so we made none.
The way on is for parts to return tasks and reports in a list that the bank works off. That changes the order of effects within an entry, on which lifting and late results rely. It was not tried.

## Chores

An entry ended in twenty steps, and a step that came too early in the list cost a whole entry, or was called twice. Ten of them are now *chores*, each of which says whether it is due. They go round until none can run, and the same
list says whether the bank needs another entry. What is left are four stages: take stock, do the chores, send on what waits, and tidy.

## One budget

Each kind of deferred work had a whole entry's budget to itself, so an entry could take as many times as long as there were kinds waiting. Now those that wait when an entry's commands have been applied get equal parts.
Handing each what the last had left would be tighter, but the first could starve the rest, and closings come last. A kind that first gets work in the middle of an entry gets a part on top.
Spilling stays outside: it must move more than an entry brings.
