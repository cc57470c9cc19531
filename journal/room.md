# Room

**The problem.** Several lists said what a replica keeps, and each missed something. So [some growth ended replicas](bugs/uncounted-state-filled-a-disk.md), while [other jobs failed needlessly](bugs/jobs-failed-for-room-that-was-there.md).

## One account

[`usage.rs`](../crates/bank/src/bank/storage/usage.rs) names every field of a bank, so a new one does not compile until someone has said how it counts. It gives the whole, and each job's part.
Tables and pins are in the whole, but are no job's. The sizes are estimates, and no test holds them against those of snapshots.

## Who decides

| option | |
|---|---|
| Refuse commits on a full disk | That also stops the tasks whose finishing makes room. |
| Each replica tells its leader how many bytes it has room for | The leader would see at once what a failure frees. But the log and a snapshot in the making can take several times the state, and only the replica sees that. Such a number serves only to [admit a retirement](bugs/retirement-filled-a-disk.md). |
| Fail no second job until the first one's room shows | Nothing stops the disk from filling meanwhile. |
| **Each replica says that it is short, or out. The leader answers growth since then.** | A neighbour that fills a disk for some seconds fails nothing. |

Only the last was built. [The manual](../docs/banks.md#a-disk-that-fills) has its order of responses.

- **While a disk is only short, only files count.** State in memory goes with its job, and then needs no snapshot, so it can be left to grow for longer.
- **Both the files and the whole must have grown.** Tasks that move between queues pass through memory. The watch used to be off meanwhile.
- **One full disk of three refuses no job unless the bank grows.** Otherwise a fault that the bank is meant to outlast would stop its clients.
- **In the end every job fails that is not tiny.** Results stay when their job fails. With a hundred jobs that emit, failing one at a time would not stop the growth.

A new leader counts growth anew, so each election allows one more step.

With 700 MiB free, nine jobs that each emit 100 MB now all get verdicts, and leave 149 MiB free (one run). The seventh used to end the replica.

## The rules in full

**A disk that fills fails the job, and not the replica.** Keep 512 MiB and twice the bank's snapshot free on each replica's disk. With less, `status` says that it is nearly full,
and the files of deleted and failed jobs go at once. A bank that does not grow is left alone. Otherwise:

| free, besides twice the snapshot | once the bank has grown by | |
|---|---|---|
| under 512 MiB | 32 MiB of files | A backup or `suspend` that is under way is given up. If there is none, the job with the most in files fails, if it has 16 MiB. |
| under 64 MiB | 8 MiB | New jobs and pins are refused, and so are clients' tables beyond 10,000. If most of its disks are so full, they are refused at once. |
| | 16 MiB | The job with the most fails. Its tasks, results and shared goals all count. |
| | 32 MiB | Every job with over 64 KiB fails. |

A job that fails for room keeps the results that it had until then. Delete it to free them. A `submit` or `pin` that is refused for room tries again for 8 s before it says so.
