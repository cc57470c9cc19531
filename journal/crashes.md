# Crashes: why workers hold no credit

## The problem

Credit recovery has no answer to a crash. A share that dies with its holder never comes back, so the job
never ends. Guessing what the dead node held is worse: if it was only slow, or if a message of its is
still in flight, the same credit comes back twice and `done` comes early.

## Options

| | what a crash costs | why not |
|---|---|---|
| Each sender keeps a task until its subtree ends | the subtree, up to 50,000 deep | `done` has to unwind the chain, and a second crash orphans it |
| A replicated log on every worker | nothing | 4,000 Raft groups; a few machines lost at once lose tasks |
| Workers hold shares and report them; survivors reconcile after a crash | a round over all nodes | the fleet loses a machine every few seconds |
| **Shares never leave the bank** | what ran since the last commit | chosen |

These were weighed on paper; only the last was built.

## How it works

A worker names accounts, and its bank moves the credit. So the bank always knows exactly what each
identity holds, and a fence is one log entry: retire the identity, requeue its tasks with their shares,
give back its handles' shares. A zombie's later commits name an identity that no longer exists.
Nothing depends on the lease being right; a wrong fence costs a rerun.

A commit is a **consistent cut**: it finishes the logged tasks that ended and logs every task alive on the
worker, running or not. A task that began and ended in between is never mentioned, only counted. After
a crash the bank resumes from the last cut, so a task may run twice but its effects count once.

## Three things that the starting design left open

**A task with ten million children** cannot be one commit: it would be 700 MB and stop the bank for
seconds. Flushing automatically every so many children is wrong, because a rerun need not spawn the same
children in the same order, and "first of a name wins" would then lose some. So children are **staged**
at the bank in parts, under their parent, and released when it finishes or discarded if it is requeued.
`flush` turned out to be the same thing with a name, so there is one path for both.

**Handles.** Telling the bank of every clone and drop would double the traffic. A handle needs a share
of its own only if it outlives every logged task that carries its table. The worker looks once per
commit, by `Arc::strong_count`, and the common case sends nothing.

**A stale reference must not fail a job.** After a fence, a reference kept in a `static` is void, the
task that uses it errs, and three errors would end the job: a fault would have cost the verdict. Such
errors are not counted, and `Context::kept` gives tasks a place that starts afresh with the identity.

## Not waiting for the lease

A restarted worker presents the same disk id, and a data folder is locked by one process. So the bank
fences the old identity at once instead of 2.5 s later. If the guess is ever wrong, it is a wrong fence,
which is safe.

## A task that crashes its worker

It looks like a failed machine, so it is rerun for ever, and nothing said so. These were weighed on paper:

| | why not |
|---|---|
| Fail the job after so many fences of one task | A fault would cost the verdict. With a machine killed every 5 s, a long job's oldest tasks meet many fences. |
| Run such a task alone, and then count | Less likely to be wrong, but still no proof. |
| A signal handler writes down the task, and the next start reports it | Proof, but not for SIGKILL, which is how a lack of memory ends. It needs a disk, and a task that was logged. |
| **Count the fences, and tell people from the third** | chosen: it [shows in `explain` and `events`](../docs/cli.md#a-task-that-crashes-its-worker), and decides nothing |
