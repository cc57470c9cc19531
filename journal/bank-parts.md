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

What is left in `Bank` carries effects from one part to another. That is still [over 200 methods](#views-and-steps), and the crate is longer for the accessors and tests. The ledger, identities and channels are not behind one type, an `Identity` still shows half of its fields,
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

The first try moved each method that needed only a few parts to the one whose state it changes. That took `Bank` from 248 methods to 199, and `Leader` from 73 to 58.
Escrows, rechecks, rewinds and suspensions then came as free functions that took `&mut Bank`, which hid their number but not their reach.

## Views and steps

The second try aimed at 60 methods and no circle of modules. **It reached neither.** It took the whole bank away from about two in five of the functions that had it, and took the parts out of the circle around `Bank`.

| without tests | before | after |
|---|---|---|
| fields of `Bank` | 49 | 49 |
| its methods | 236 | 211 |
| of those, getters that the server has needed since it became a crate | 0 | 31 |
| methods that can change it | 153 | 117 |
| other functions that take the whole `Bank` | 193 | 53 |
| files with such methods or functions | 68 | 39 |
| lines in their bodies | 5,741 | 3,838 |
| files in the circle around `Bank` | 119 of 153 | 35 of 187 |
| the largest other circle | 9 | 28 |
| lines of the crate, with tests and without the server | 36,700 | 38,200 |

A circle is counted among files. Each imported name is followed to the file that defines it, and the file of `Bank` depends on every file that gives it a method. A call to a method of any other type is not counted, so the true circles are somewhat larger.
The circle of 28 was inside that of 119. It is made of the types that contain each other: a job's part, its queues and graph, and the items that carry those.

There were three steps.

1. **Methods went to the part whose fields they use,** with the few others as arguments. That took the whole bank from 88 functions.
2. **Larger parts got a view,** which names the fields that they read and those that they change. That took it from 108 more.
3. **States, messages and limits got files of their own.** `Item` names a message of nearly every part, and each of those had shared a file with code that took the whole bank. This step alone broke the circle.

| view | fields | it can change | it returns |
|---|---|---|---|
| `Home`: ending, deleting and rewinding jobs | 14 | 9 | the jobs to cancel |
| `CallsView`: a suspension at its job's home | 6 | 2 | the verdict with which to end the job |
| `CutView`, `ReadingView`: a bank's part of a cut | 19, 13 | 7, 0 | whether it has told itself anything |
| `SettingsView` | 10 | 5 | |
| `TablesView` | 12 | 6 | a clean-up to place; a request for a job's home |
| `FeedingView`, `StickyView` | 13, 8 | 4, 3 | a task to place anew |
| `ScopesView`, `GraphView` | 11, 8 | 7, 5 | |
| `PayloadsView`, `WindowsView`, `StandingsView`, `BequestView` | 10, 12, 6, 8 | 3, 2, 3, 5 | |

`CutView` is hardly narrow, since a cut copies all of a job. But the compiler now proves that it places, drops and cancels nothing.

### The options

| | |
|---|---|
| Group the fields into structs | It needs no views, but changes the portable state, and most fields belong to several groups. |
| One view for `place`, `drop_task` and `send_home` | With all that they call, they need well over half of the fields. That would have reached a low count and hidden nothing. |
| One list of steps, which `apply` works off | Most callers go on after a `send_home`, and read what it may have changed: it can fail the job, and so cancel the very task in hand. To keep the order, the rest of each such caller would have to become a step too. It was not built. |
| Make `Channels` generic over its item | It takes back cancelled tasks and lets offers overtake, so it would need a trait with most of `Item` in it. Moving the messages took it out of the circle around `Bank` without that. It was not built. |
| **Return a step only where that cannot change the order** | Chosen. Either the step was the last thing that the part did, or the part reads nothing that the step changes. `Home` is the one case of the second kind. |

We had guessed that the calls in a ring were what made the circle. They were not: the first two steps left it at 120 files.

### How we know that nothing changed

`allback-sim --digests` prints a hash for each seed, of the time of every turn, every log entry, every 32nd state of each bank, the last state of each running replica, and all counts. We ran 16 seeds in each of 24 combinations of flags.

- All 384 digests were the same before and after.
- 96 of them were run twice on the old code, and repeated.
- With one line of a commit moved, so that returned tasks went on after the new children instead of before, 173 of the 384 differed.

Over the other changes of those days 96 digests were compared again, and were the same with and without this one. That is a sample, and cannot see a path that no seed takes. A view is a few references on the stack, and `Home` allocates only when a job ends.

We suspected this change when `scatter` and `lemmas` turned out [slower than at d30d071b](../docs/performance.md#rates), but most of that loss is older. In turns on 16 quiet cores, with seeds 41501 to 41503, bef220b0 did 596, 557 and 628 thousand tasks a second of `scatter`, and ae0ecb0c 560, 554 and 612.
For `lemmas` they did 86, 88 and 99, and 86, 79 and 99. So all that lies between the two cost `scatter` 1 to 6%, and `lemmas` 10% in one turn and nothing in the others.

The test of encodings reads the source, so it takes another path to the same type for a change. That is why `rewind` still offers the types of `stand_ins.rs`, and why the types of a bequest kept their file while its functions moved.

A planted bug that has lost its lines was refitted by searching for the same tokens. That put one of 32 into the wrong function, and left another that did not compile. Read each one.
All 112 patches for the bank and the server compile. We ran 23 of the 33 that were refitted, and each was caught. The other ten, and those that only changed their paths, were not run again.

### What is left

- `place`, `drop_task`, `send_home` and `cancel` are still methods of `Bank`, and call each other. So are their callers: commits, requests, fences, retries, escrows' fates, goals, graphs, loads and removals.
- The next to try are escrows' fates, which could return the escrow that is void, and retries, which could return what is next for the task.
- 94 methods only read: the getters, the audit, and the sums of memory.
- No field became private. A dozen types had to open their fields to their folder, when the code that uses them moved to another file.

## Chores

An entry ended in twenty steps, and a step that came too early in the list cost a whole entry, or was called twice. Ten of them are now *chores*, each of which says whether it is due. They go round until none can run, and the same
list says whether the bank needs another entry. What is left are four stages: take stock, do the chores, send on what waits, and tidy.

## One budget

Each kind of deferred work had a whole entry's budget to itself, so an entry could take as many times as long as there were kinds waiting. Now those that wait when an entry's commands have been applied get equal parts.
Handing each what the last had left would be tighter, but the first could starve the rest, and closings come last. A kind that first gets work in the middle of an entry gets a part on top.
Spilling stays outside: it must move more than an entry brings.
