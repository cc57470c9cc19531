# Limits: where each is enforced

**The problem.** Three ordinary jobs stopped a whole cluster. One with 45,000 counters made a batch that the first bank refused by
closing the link, so the channel stayed blocked through any restart. One whose 12,000 children erred at length made a commit that was
refused in the same way. And one emitted 4 GB, since the 2 GiB limit only kept new jobs out. They had one cause: sizes were checked by
the receiver, which could do nothing but drop the message, while the sender had no choice but to send it again.

**The rule.** A limit is enforced by whoever can still say no to a person: the call, or the job's home. Everything between those two only
splits. [`protocol::limits`](../crates/protocol/src/limits.rs) has the numbers and [docs/limits.md](../docs/limits.md) the promises.

## What an audit of every message found

| message | how a job could make it too large | now |
|---|---|---|
| commit | errors, counters, reports of many scopes, millions of finished or returned tasks, dropped tables | Errors, returned tasks and dropped tables wait for the next commit. The rest counts toward the 4 MiB at which tasks stop starting. |
| batch | counters; a parcel of results, in which a reference grows by a share; a task's flush names | Limits on counters and flushes. Parcels are split. |
| receipt | 1,000 requests for 100,000 references each | Beyond a page, requests are put off and asked again. |
| page of jobs | 1,000 jobs with 270 KB of counters each | Pages are cut by bytes. |
| answers to one reader | 200 threads that read results fill its link, which is closed; it then asks for all of them again | 16 MiB for each tick. |
| list of cancelled scopes | millions, sent whole at each change | Sent a part at a time, round and round. |
| an outbox | results for a home that is down, which cannot fail the job | Past the job's limit they are dropped, and a flag tells home. |
| status | It listed 1,000 pins and did not say so. | It counts them too. |
| events, explanations, rosters, lists of tables | They could not. | |

Only the first two rows were seen to fail on a cluster. The others were found by reading.

## Choices

**Too many counters.** `add` returns nothing, and a job can go over the limit though no task does. We could have panicked in `add` and
checked again at every merge. Instead a set of counters holds one name more than the limit and ignores the rest. It stays small all the
way, and home finds it one too large. The first 16 names are still in a list, for tiny tasks, and the others in a map.

**Whom a full cluster fails.** Failing whichever job emits next lets one job fail another. So past 2 GiB only jobs with over 64 KiB fail,
and that is bounded by a limit on running jobs. One job gets an eighth of the whole, so that it cannot fill the cluster alone. The price
is that a job with 1 GiB of results, which used to work, must now emit tables. For the same reason a task is blamed for its worker's
million kept tables only if it got half of them.

**A first try that was wrong.** A worker stopped starting tasks while 64 finished ones were being staged. Parts are staged in turns, so
64 large ones all end late, and one job held up every other on that worker. Now only that job waits.

## Cost

On a quiet machine, 16 cores, six runs of each in turn:

| | before | after |
|---|---|---|
| `uts`, million tasks a second | 91.5 (80.0 to 94.6) | 89.7 (78.5 to 96.8) |
| `uts`, workers' CPU for a task, ns | 139 (136 to 143) | 135 (133 to 142) |
| `scatter`, million tasks a second | 0.99 (0.94 to 1.03) | 0.99 (0.92 to 1.03) |

Neither differs by more than it varies.

## What the hostile job found

No limit was wrong in it, but the honest job beside it [sometimes never started](bugs/new-job-never-started.md). Trying 100,000
references also showed that a bank searched a task's tables once for each table that it passed on. It now looks once for all.

## Left open

- The tables of cancelled tasks are now [split over commits](bugs/cancel-fenced-its-worker.md). So are [those that a worker holds back](bugs/hold-outgrew-a-commit.md) for the work that it drops.
- Limits of the whole cluster are shared: eight full jobs that nobody deletes, or 10,000 that run, have `submit` refused for all.

## What one node may send another

A frame has at most 32 MiB, and a worker's commit or a batch between banks 14 MiB. No program can reach these, since the sender splits
what is larger. If a node is sent something that it cannot take all the same, it closes the link and logs why; a worker that sends too
large a commit is fenced, with an event that says so.

A hello may have 1 MiB, and a host's name, an address or a failure domain in it 512 bytes. Beyond that the worker is turned away, and told why. A caller that
says no hello for five seconds is hung up on, a watcher's frames have at most 64 KiB, and a client's 2 MiB unless they are commits. A commit has at most 1,024 requests. While 64 MiB of clients' commits wait for the log, a client with one of over 64 KiB must call again, which it does by itself. A bank answers one reader
at most 4,096 times or 16 MiB in 50 ms, all readers of one role four times that, and spends only a part of its time on explanations. The other questions wait their turn.

The links of one watcher's, client's or operator's credential may take 512 MiB at a replica. Each counts 64 KiB, what waits to be sent on it, and what has arrived of its next frame. Beyond that
the replica closes those that are furthest behind, or else the newest, and logs why. A worker keeps half of its 1,024 connections for tables for other workers.

All the numbers are in [one module](../crates/protocol/src/limits.rs).

## What each limit counts

| at most | beyond that |
|---|---|
| **2 GiB** for all jobs with their results at one bank, until they are deleted. | `submit` is refused. A running job fails if it adds to its results or counters and then has over **64 KiB** of them, where a counter counts 272 bytes. Smaller jobs finish. |
| **2,048 MiB** for the unfinished tasks in the memory of one bank, [counted like this](../docs/banks.md#memory-and-stalls). `allback bank --frontier-mb` changes it. | The job that has the most of them fails. Tasks that wait go to disk long before. |
| **32,768 MiB** for [those on its disk](../docs/banks.md#a-frontier-on-disk), which `--frontier-disk-mb` changes, and what **its disk** has room for. | The job that has the most there fails. |
| **4,000,000,000** unique tasks of running jobs at one bank. Each takes about 18 bytes of every replica's disk. | A job that gets a new [unique task](../docs/unique-tasks.md) there fails, unless it has at most a million at that bank. |
| **64 MiB** that must stay free on the disks of a bank's replicas, besides room for a snapshot. | `submit`, `resume`, new pins and clients' tables beyond 10,000 are refused, and [growth fails the job with the most](../docs/banks.md#a-disk-that-fills). |
| **2 GiB** for the unfinished shared goals of one bank's running jobs, [counted like this](../docs/shared-results.md#limits-and-costs). | The job that has the most of them fails. |
| **128 GiB** on disk for the finished ones of one bank's jobs. | A job with more than 32 MiB of them fails when it adds one. |
| **10,000** running jobs of one bank. | `submit` is refused. |
| **100,000** pins at one bank. | `pin` is refused, unless it replaces one. |
| **1,000,000** tables that one worker or client keeps references to, besides those that its tasks were given. | `put`, `references`, `pinned` and reading a result with references are refused. A task that passes that on is blamed only if its own run got half as many. Otherwise it runs again elsewhere. |
| **16,000,000** references that all clients keep at one bank, in their hands or inside the tables that they put. A table with contents counts one more, and so do each 256 bytes of its clean-up task. | The same calls of a client are refused. Those of tasks are not. |
| **16,000,000** references inside the tables that tasks have put at one bank, counted likewise. | A task's `put_with` or `put_object` there is refused if its job would have more than are left below 32,000,000. So a job with many leaves room for those with few. |
| **2 GiB** for the clean-up tasks that wait at one bank. They count toward no other limit, but what they spawn does. | `put_object` is refused there. No clean-up is dropped. |

In a result's nesting, a list, map, struct or variant is one level, and a variant with several fields or named ones two.
