# Building a job from its copy

**The problem.** A [suspended job](../docs/suspending.md) is pages of records from any number of banks, with tens of millions of tasks. Another cluster, with other banks, must make the same job of them.
No log entry can take it all, so the job exists in part for a while, and clients and leaders may die meanwhile. A job that closed on a part of its tasks would give a wrong `done`.

## What keeps a part from closing

| option | |
|---|---|
| Copy the banks' states | It needs as many banks as before, and a migration of every inner type for as long as a copy may be kept. |
| Keep the tasks in a queue of their own until the last page | The frontier must fit on the home's disk, and is then written and read once more to hand it out. |
| Pause the job at every bank until then | The pause travels in the lane for credit and the tasks in that for work, so each bank would have to confirm it first. |
| **Hold shares** | Chosen. |

The [load](../crates/bank/src/bank/resume/mod.rs) holds a share of the job and of each scope, as a task does that spawns for long and flushes. That is invariant 3, so cancelling, failing, write-offs and limits work on a partial job as on any other.
None of the other options was built.

**A wrong guess: that tasks might as well run as they come.** The answers were right, but no scope could close, so the results of the whole frontier piled up at the home. With 9.6 million tasks in 10,000 scopes that was 91 MB, and under `--frontier-mb 32`
the job failed. With no task [starting before the last page](#no-task-before-the-job-is-whole), the home stays under 14 MB.

Two things cannot be kept back by a share:

- **Seen keys** go to new owners, and a unique task could overtake them. So the home takes no further page until the owners have confirmed the last.
- **The graph of waits** would finish a goal whose edges have yet to come. It sleeps until the job is whole. Only nodes and edges are recorded, and it then works out what is wanted and where the rings are, as for new ones.

The sums of [marks](marks.md) are taken as recorded, and never added up anew. So they check the whole way through suspend, place and resume.

## Repeats

Pages have numbers, and every reply says how many the home has. A load belongs to the one call that began it.

**A wrong guess: that any client with the same copy could go on with it.** Each puts the tables anew, so [one table became two](bugs/one-table-became-two.md). The load could have remembered each table's new id, but would then have to hold them all, and reconcile those inside others.
Now another call waits until the owner has been silent for 10 s, cancels its job, and begins afresh. Without that wait, two `resume`s that a batch system starts together would cancel each other for ever.

## No task before the job is whole

At first the home only shut the job's [window](window.md), and we said that no safety rested on that. **That was wrong,** since a repeat begins anew. In 2 of 4 runs of the check's `nomads-calm`,
with 16 journeys at once and 12 power losses, checkpoints that had returned were lost. In the case that we read in each, a killed `resume`'s job had taken them.

A shut window leaks in two ways, and a story shows each. Its news travels in the lane for credit, and the tasks overtook it in that for work: 17 ran. And a bank ignores the news of a home that is out of reach: 3 ran.

| option | |
|---|---|
| Never begin anew once a task has started | The job then lacks pages that only the dead call could send, since another's would name twins of its tables. |
| Keep all tasks at the home until the job is whole | A copy from three banks might then fit in no cluster. |
| Flag each task, and set it aside where it arrives | It needs no handshake, but every task is read from the disk and written once more, and their order is lost meanwhile. |
| Wait until every bank has confirmed a pause | One bank that is down would stop every resume. |
| **Deal tasks only to banks that have confirmed** | Chosen. It costs three small messages for each bank, and nothing waits for them. A page that comes before the confirmations stays at the home. |

This [embargo](../crates/bank/src/bank/resume/embargo.rs) is replicated, and ends only with the home's word. After the home's write-off it lasts until the bank has dropped the job's tasks: when it ended at once, 13 of 4,000 ran on real processes. A bank must also not pass such a task on, since the next may know of no embargo. We found four ways in which it could:
to a bank that asks for a type which no local worker has, at its own retirement, as a goal of the graph, and to the bank of a sticky key. That is this design's weak point: any new way to send a waiting task must look for an embargo. A job that is cut short keeps its embargo until it has closed, since a cancelled task can still be handed out.
The simulator now fails any run in which a task starts before its client has finished the load.

## Which copy may replace a suspended job

A resume deletes the suspended job of that name, with its results. It did so for any copy of the same search, so a script that still named an old backup silently went back in time.

**A wrong guess: that only the copy which ended the job may replace it.** A job that goes on in another cluster and comes back has another copy, and the manual promises that this works. A chain of ancestors in each copy would be exact, but is a new format, and grows.
Every copy already has its job's age, which runs on through all resumes. So the home notes the age in the last cut, and refuses a copy that is younger. A backup that was resumed elsewhere, and has since run for longer than the suspended job, passed, though neither is the other's past. [It no longer does](bugs/old-backup-deleted-a-suspended-job.md).
A job that an earlier release has suspended has no such note, and takes any copy as before. To refuse would keep its own copy out too.

## Nothing in a page is trusted

A client could so far make only one task. Now it makes scopes and graphs, whose code panics on what cannot happen. So each record is checked before it gets a share, and union-find refuses scopes in a circle, in which the search for a shortcut would never end.
A test changes bytes of a copy at random, and demands that no bank panics and nothing is left. The first run of the stories found one leak: the stand-in continuation of a part never runs, so tables in it were never freed.

## Later releases

Records are stored with the names of their fields. A new field needs a default, and none may go or change its meaning. Any other change raises the format in the manifest, and the client converts older pages before it sends them, so banks know only one form.
Payloads stay bytes, and so their encoding, the kinds of tasks, keys of goals, and a continuation's results in its payload are frozen. Each release adds a copy to [those that CI finishes](../crates/cli/tests/end_to_end/resuming.rs).

## Speed

That job, with 10 million seen keys, is a copy of 1.1 GiB. In a test build, with three banks of three replicas and the client on four cores, it took 37 s: about 11 s for checksums and keys, and then 370,000 tasks a second. With the tasks running
it had taken 54 s. The three banks each had a third on disk, to 1%. The client was busy for over a third of the time, since it decodes a page only once the last is confirmed. Nobody has tried to overlap those.

## Limits

All open scopes begin at the job's home, so they must fit in that bank's `--frontier-mb`: about 3 million by default. To spread them, other banks would need loads of their own.
