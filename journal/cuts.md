# A cut of a running job

To [suspend](../docs/suspending.md) a job, we need all that it was at one moment. But it is spread over every bank, their channels and their workers, it may have tens of
millions of tasks, and other jobs must not wait for it. One result that is missed on its way to a scope makes a later `done` wrong.

The options below were reasoned about. Only the chosen ones were built.

## When is nothing on its way?

| option | |
|---|---|
| Record what is in the channels, as Chandy and Lamport do. | No pause. But every sort of message, and every half-done step of a graph, would be in a format that all later releases must read. |
| Pause, and wait until the credit at rest is all that is out. | Our first plan, and not enough. A result for a scope holds no share of its job, and a cancellation holds none at all. A bank with only a pledge of a scope does not know whose that is. |
| **Pause, copy, flush the channels with markers, and begin anew if the job has changed.** | The records have only what a job is at rest. |

A bank's part is of the moment at which it says that it is at rest. What another bank sent before its own such moment arrives before that bank's markers: either earlier, and is in the part, or
later, and **stirs** it. What a bank sends after its moment has stirred that bank, unless it has reported already. By then it has had everyone's markers, so all their moments are past.

So nothing rests on the pause. A task that starts in spite of it, or a commit that comes late, only costs another cut. That spared us a rule for each of the ways
in which a task leaves a queue. A stir is hard to forget, since every change to [a job's part](bank-parts.md) goes through one function.

Credit and [marks](marks.md) stay as witnesses. The home adds up the credit in just the places that were copied, so a place that a later change adds makes `suspend` fail, and loses nothing.
The client adds up the marks of each scope before it ends the job. Every type that is read is taken apart without `..`.

## Runs that have begun

We meant to take them back after a grace. But then a backup every ten minutes would keep a task of an hour from ever ending.

A commit is a consistent cut already, so a bank can copy the tasks that its workers hold, and leave their runs alone. Only their *ends* disturb: 64,000 slots with tasks of ten minutes
have a hundred a second. So a worker keeps those while the job is **frozen**, where large effects wait to be staged anyway. Flushes, checkpoints and offers wait too. We had overlooked offers at first.

## How the client reads it

| option | |
|---|---|
| It reads the job itself, page by page. | Needs no room. But the job stands for as long as the client and S3 take, and one death in that time begins it all anew. |
| A forked child writes it. | Only the leader would have it, and it could keep no table alive. |
| Tasks move to a new queue as they are copied. | A frontier on disk is rewritten twice, and parked tasks and a graph's window must be put back right. |
| **A chore copies it to blobs, without changing it.** | The pause lasts only as long as the banks take. Pages never change, so any leader answers any repeat. It needs the room once more. |

A task that is packed or on disk cannot split its shares. So each table's home issues one for the cut. That also keeps each table once, however many banks name it.

A stop, a hand-over and a write-off drop every cut, and the client begins anew. To carry cuts through those would have given each of them more cases, to save seconds.

## What it costs

`suspend --keep-running` on four cores of a busy machine, which ran everything, in a development build with one replica a bank. One run each. Both jobs were exact.

| job | the job stood | in all | the copy | longest stall of a leader: before; after |
|---|---|---|---|---|
| `bench fanout`, 10 million waiting tasks, one bank | 10.5 s | 19.6 s | 988 MiB | 47; 65 ms |
| the same later, with 6.8 million | 4.6 s | 10.1 s | 672 MiB | 65 ms |
| `bench cube`, 1.1 million waiting tasks and their seen keys, three banks | 0.31 s | 1.9 s | 171 MiB | 61; 61 ms |

At first each death of a worker cost a cut. [That is no longer so](repeated-backups.md#deaths).

## What the simulator shows

The first 1,000 seeds with `--suspensions` resumed 27,742 jobs, and every promise held. Six planted bugs each failed within 20 seeds.

The guards overlap. We took each of these out by itself, and 100 seeds still passed: the stir by a change to a job's part, by a report, and by an item that arrives; the comparison of the tasks that workers hold;
the question to the homes of scopes; and the count of credit. The first and the last have a story that fails without them. The others rest on the argument above.
Without the markers, four of the first six seeds failed.
