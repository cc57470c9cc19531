# What outlasts a rewind

**The problem.** A [rewind](rewinds.md) puts a backup in a job's place, and with it would undo whatever a user has changed since. Each such thing had a rule of its own.
Settings were copied as the understudy was made, a new program disowned all backups, a plain `retry` was forgotten, and the cost was copied too early.
A tester's scripts showed five bugs from the rule for programs alone. The worst was [a `done` with a lost table](bugs/done-without-evidence.md). The commonest: a job that has lost tables cannot be backed up,
so a program that came just then, even by a repeat of the same command, left it waiting for good beside a whole backup.

## A new program

| option | |
|---|---|
| Keep the rule, and refuse a program while the job has lost something | The home does not know that a table is lost until somebody misses it. And a user whose task is parked has good reason to mend it at any time. |
| Write the program to the place as it is given | The client that gives it need not know the place, or reach it. A keeper could, but that is a second kind of file in a place, and the time until it does is the same as that until a backup. |
| Always go on with the job's own table of the program | That table is on the disks whose loss the job goes back for. |
| **Count the programs, and pass the job's on only if the backup's count is lower** | Chosen. A backup says how many programs and retries the job had had. The home gives the understudy a share of the later program, and has parked tasks run again. |

Only the last was built. Both counts begin at zero for stored jobs and backups, which is right: under the old rule, a job and any backup of its era had the same program.

So a job keeps its program after its account has closed, for as long as it may go back, and its stand-in holds a share of it. `retry` need not be refused during a rewind any more, which also lets a repeated `resume --program` take over a stranded job.

One case is left: the new program's table is lost before any backup has it. Nothing has those bytes but the user. The client looks before it imports anything, and otherwise says to repeat `retry --program`.
Without that look the job would go back, wait for its program, and go back again without end.

A worker learns of a job's later program from its home's feed, and not with the task. `retry --program` has always waited 250 ms for that. A `resume` or rewind of a shipped job now waits as long before its tasks start. That rests on time, and a worker that hears later runs a task in the program that it carries.

## When a change is confirmed

`cancel` is refused until the stand-in is gone, and the client asks again. That cannot serve for a change: a deadline "in an hour" is another at each try, and each try would count as another program.
So the reply follows the stand-in in the lane for credit, and reaches the client from the first bank. A reader has no bank of its own, so the leader keeps its answer until the first bank has replicated that batch.
The price is one round trip between banks, and that `update` and `retry` of a protected job wait while the first bank is down.

## The cost

It is handed over in the entry that swaps the accounts, and what the old account's last runs report later goes to the new one.
If the home itself is written off, the cost is that which the stand-in last heard, at a backup or a change. To do better, each figure that `status` shows would have to pass the first bank first.
