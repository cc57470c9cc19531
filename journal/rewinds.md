# Going back to the last backup

**The problem.** Each table draws three disks, so a loss of a part f of the machines loses f³ of the tables, and [nothing else that we weighed](beyond-p7.md) cures that. With 60 machines and 6,000 small tables, a job stood still in 6 of 7 runs after 6 machines
went at once, and in 9 of 9 after 20, which lost 152 to 227 tables. By calculation, 4,000 machines with 16,000 live tables have even odds at 3.5%. A written-off bank fails its jobs outright. One way back covers both: a backup.
By hand that took `cancel`, `wait`, `delete` and `resume`, and gave exact counts 3 s later.

## How the backup takes the job's place

| option | |
|---|---|
| The client cancels, deletes and resumes | The first plan, at some 300 lines. Every other client sees `cancelled`, and then no job. A client that dies after the `delete` leaves nothing that says the job should exist, and nobody can tell its cancel from a user's. |
| Empty the job's account, and load into that | The id would stay. But workers and banks remember a cancelled account and its seen keys, and no id is ever reused. Each such memory would need a generation. |
| End the old account with a hidden verdict, and then resume | It frees the disks first. But a rewind that cannot be finished has then destroyed a job whose disks might have come back. |
| **Build an understudy, and swap in one entry** | Chosen. Until that entry nothing has changed, so there is no step at which a client must not die. The price is room for the job twice. |

The [understudy](../crates/bank/src/bank/rewind/understudy.rs) is an ordinary [load](resuming.md) without a name. It names the id that it is to replace, so of two clients the later finds that it has nothing to do.
Whatever decides the job's verdict also cancels its understudy. That is all that keeps a user's cancel or a task's failure from being rewound: the home decides, in the order of its log.
The new account keeps a list of the old ids, which moves with it when its bank retires, so a plain `wait` knows nothing of all this.

None of the other options was built.

## Results

A reader that has had a result of the lost stretch cannot give it back, and the rerun may emit it again or never. So the home withholds results until the verdict. To release those that a backup has is tempting,
but then only that backup or a later one of the same history will do, and a slow client may write one of the lost stretch over it. With none released, **any** backup is right, and two clients need no order between them.

A job that is protected late has had results read. Its backups carry an **era**, drawn when the withholding began, and the home takes no other: they begin with all that was read, in the same order.
At first a new program began a new era, which [left the job without any backup](what-outlasts-a-rewind.md). The era is also why no copy of an earlier job of that name passes, whatever lies at the place.

## The start

To submit anew needs the first task's tables, such as its program, which may be lost as well, and a client that takes over has never had them. The client could write a copy of the start itself, but that is a second writer of records.
Instead a new job is under the embargo of a load until its first backup, which is then its start. The embargo lapses after a minute, so that a dead client does not hold the job for ever.

## Write-offs

Which jobs had credit at a lost bank is known only after the recount. Before that a job can fail in other ways: its seen keys are gone, a scope reports a loss, or a task errs on a table that is lost.
Only the task's own code knows whether its error came from that table.

| option | |
|---|---|
| Strand every protected job as its home hears of a lost bank | Built first. A job that had nothing there stopped until a client came. And `write-off disks` was not covered, so its readers failed the job that had paid for backups. |
| A flag on every path that an error takes | It would have to pass through users' code, in three languages. |
| **Strand a job only as it would fail, if something has been written off since its account began** | Chosen. A job that lost nothing carries on. A task's own fault costs one needless rewind, and then fails the new account, which has seen no write-off. |

The same holds where a task would be parked or replaced, though [its job's home did not always hear of that](bugs/task-replaced-after-a-write-off.md). A client that meets a written-off table, in a backup or among the results, strands the job at once.

If the home is the lost bank, nobody would know that the job was to go on, and a plain `wait` would be told that it is lost. So the first bank, which is never written off, keeps a **stand-in**: the job's record and ids.
At first it was only told after the fact, so that no cancel depended on it. But a verdict that a cut-off home gave was then undone by its write-off, against P6. Now the home shows a verdict, and answers a cancel, only once the
first bank has said that the stand-in is gone. The tasks are dropped at once all the same. That costs one round trip between banks, and only protected jobs pay it.

## Whose table is missing

A table belongs to no job, and the task that waits for it may never have been logged, so no bank can tell. The reader's store does, once a transfer has taken 0.75 s. `status` named at most 17 tables, and still does,
but each job has its own entry, and the sweep counts all tables without a copy.

**A wrong guess: that the task's thread could tell, whenever it looks whether it is cancelled.** It looks only when something has been cancelled, so no job was ever named.

**Another: that a job always waits for a table that it has lost.** One in a result is read by no task. But a backup needs every table, so one that fails for a table counts as a wait of its job.
That leaves the time since the last backup, in which a job could lose a result's table and be `done`. We thought of it while writing the check, whose jobs emit 60 tables each.

| option | |
|---|---|
| Accept it, as like a loss just after the verdict | But the user has paid for backups, and has a proof that cannot be read. |
| The home asks the tables' homes | It would have to walk the nested tables of all banks, which only a client's store does today. |
| Keep the job open for a last backup | The home would hold a share, and need to know that it is the only one. |
| **Hide the verdict until a client has found the tables** | Chosen. The job is **unconfirmed**, which is almost the same as stranded, and the search is the first half of a backup. |

At first only a client with backups looked, and without one the verdict came unchecked after a minute: late for a job that had lost nothing, and wrong for one that had. But a verdict is seen only through a client, and the search needs no place.
So the home answers any client that waits with `Unconfirmed`, and that one looks. There is no timer. A job that nobody waits for stays without a verdict, and `status` says so.

After the verdict nothing protects those tables, and a machine counts as live for a lease after its death. The check's first scenario overlooked that: its journeys lasted 6 s, and six clients hung on tables that were lost
as their jobs ended. Half of its journeys now last until the faults are over, and [the others are judged](limits-of-protection.md#a-table-that-is-lost-just-after-done) by when the loss came.

## Figures

One run each, unoptimised, on four busy cores. The job from the top lost 20 of its 60 machines, went back once under `--rewind-after 5s`, and was exact 37 s after the loss.
In the check's `journeys-rewinds`, four of six jobs went back, 12 to 15 s after the first of three losses, under `--rewind-after 1s`. Most of that is finding out: a lease, 5 s in which a backup waits for the table, and 3 s before `status` names a wait.
What backups and a rewind cost a job of full size has not been measured.

## A dead worker's copy confirmed a job

A client took home's word that a result's table had a copy. Home names a dead worker until it is fenced, and two workers that died together were fenced 50 ms apart. In between, the first one's task ran again, and the job was `done` with its table gone.
Now the client asks a worker, which [reads its copy first](bugs/done-without-evidence.md). To look twice, a lease apart, would have put off every such verdict by 3 s.
