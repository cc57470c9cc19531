# Jobs start warm

This page describes [9d16dd4c](README.md), which was never released.

## The problem

A service runs many small searches with the same code. Each shipped job had processes of its own, so it imported everything and started every checker again.
On three cores, with checkers that take 2 s to start, a repeated small theorem took 6.2 to 8.1 s and started 12 checkers each time. Five at once started 42. Ray's actors took 0.7 to 1.0 s.
Workers with `--python` took 1.0 to 1.5 s, but each edit meant restarting the fleet. A job of one task took 180 ms, against Ray's 2.7.

## Which jobs share

Tasks pass on paths into their program's copy, so that has [one path on all machines](../one-path-for-a-copy.md), which `submit` drew at random. A process cannot change its copy. So two jobs can share a process only if their submitters choose the same path.

| option | outcome |
|---|---|
| Workers find an equal program under another name, and use their own copy | Two workers would give one job two paths. That once lost half of a job's problems. |
| One client reuses its table, and nothing else changes | It needs no new format, but the command and a service with many clients stay cold. |
| **The name is a hash of the cluster, the owner, the files and their times** | The table then has the same bytes each time, and workers know a program by their hash. |

The owner is in the name, so that one customer's task cannot void another's runs by writing in the copy. The cluster is in it, or two users who run one example on one machine would want the same folder.
Files that only lie beside the code count too, since a task may read them. So a log that grows there makes every job cold.

A job that takes its client's variables along never shares: it is promised those as at `submit`. Nor does `--program FILE.py`, since d30d071b promised it a `cx.kept` of its own, and a program that relies on that would be silently wrong. Provers were never promised that, and an installed one has always served all jobs.

### A wrong guess: that a worker knows whose a task is

A Rust service may put a program once and submit it for each customer, so the name is not enough. We first kept processes apart by the owner that the bank tells each worker of.
A timeline of 100 tasks then showed five processes on three slots. A borrowed task runs about 10 ms before its borrower is told, and until then passes for one without an owner. So all owners' borrowed tasks of such a table shared a process, and each checker started twice.

Now only a job's first task is compared, which always comes from a bank. There, no owner means none: while it still passed for unknown, a job without an owner got another's processes. If its owner is not the program's, its descendants carry the program twice, as a mended job's carry two. Neither kind shares. A resumed job may have changed its owner too, and is known by its table's account.

## What a later job could find

| | |
|---|---|
| What a failed Python run has left | That process ends, as before. |
| A run that is cancelled | It may finish within its [grace](../warm-solvers.md), which a cancelled job's run did not get before. The process has no other task meanwhile, and is killed otherwise. |
| A file that was changed | The watch stays on between jobs. The copy is made anew, and its processes end. |
| Output | The pipe is emptied before another job's task starts. The last words are forgotten too, or a crash would quote another job. |
| Memory | A run is charged for what its process gains, and a task that fails a cap gets a new process first. Both were so within a job. |
| A table in `cx.kept` | Its reference is counted, so it can be read. See below. |

A process that is never idle would keep a table for ever. To take the reference away would fail a correct task, and to end every process that has one at a change of job would lose the main use: a model that each job passes as a table.
So each such table belongs to the last job that gave it to the process, which ends once that job has stayed away for 15 s. A long task of another job delays that.

## A job that writes in the copy

A write voids every run in the copy. So a sound task of 30 s had not finished after 90 s beside a writing job every 10 s, and at a load of 168 a job that only read was blamed, and failed.

| option | outcome |
|---|---|
| A worker gives each job a copy of its own | A job would have two paths. |
| A turn as long as the sound task | It stops the owner's other jobs for as long. |
| Clients stop sharing | The command forgets, and other clients never hear. |
| **A job's first task puts the program anew, under a name for that job** | Its descendants carry that table, so the job has one path everywhere. |

A worker does so for 10 minutes after it has seen a run voided there, and for a first task that has been excused twice. Such a job starts cold.
A first task that has flushed keeps to the copy that it flushed in, which its version tells. A rechecked job never moves, since two hosts could choose differently.

## Two processes for one slot

Under load a worker of one slot started two processes. Two borrowed tasks had waited for the program out of their slots. One took the slot and started Python, and the other went on without a slot after 1 s.
That rule is for a Rust task that may hold a lock. A run was exempt only once it had a process, and a shipped one now is from its start.

## How long processes wait

At 15 s a customer who comes each minute is always cold. At 10 minutes for all, each edit leaves its processes, files and watches for that long.
So only a program that a second job has brought waits for 10 minutes, and only eight such. We first had every process of such a program wait, and a fault test found a prover's files still there after 30 s. That prover starts in milliseconds, so the wait gained nothing. Now a process waits only if it took half a second to start and load.
The wait counts from the last run of whoever may use that process. While it counted from the program's last, a resumed job's processes stayed for as long as other jobs came.
Those from before a fence stayed for 10 minutes beside their successors, and now end before the first of those starts.
The oldest idle process goes beyond two for each slot and six more, and the largest when memory is short.

## Where a small job's time goes

The small jobs of `compare/run` on three cores of an EPYC VM, which also run three replicas and the client. The machine's load was 20 to 160 on other cores, and that moved a median by up to half. So each cell has the range of the medians that we saw.

| repeated, from Python | Ray | d30d071b | shared processes | and a quicker client | wanted |
|---|---|---|---|---|---|
| one task | 2.7 ms | 180 ms | 23 to 30 ms | 10.5 to 19 ms | 10 ms |
| 100 tasks of 1 ms | 110 ms | 350 ms | 93 to 100 ms | 84 to 120 ms | 55 ms |
| 30 tasks read 100 MB | 160 ms | 450 ms | 91 to 126 ms | 87 to 133 ms | 80 ms |
| de Bruijn's theorem of size 5, about 500 goals, with a policy server | 0.7 to 1.0 s | 6.2 to 8.1 s | | 1.3 to 1.9 s | 0.5 s |
| its size 3, about 130 goals | | | | 0.37 to 0.49 s | |
| the benchmark's 127 goals, without a policy | | | | 0.23 to 0.29 s | |

[Python beside Ray](python-beside-ray.md) has these rows on a quiet machine. The first two columns are from an earlier day, with less load. No job after the first starts a checker. 500 goals of 10 ms on 12 checkers need 0.42 s, if none ever waits for the policy.

| a job of one task, in ms | before | after | what changed |
|---|---|---|---|
| put the program | 8.9 | 0.1 | A client reuses its table for 5 s. |
| submit | 4.2 | 3.3 | Nothing: a question, and an entry in the log. |
| wait | 5.8 | 2.1 | The worker has that table already, and the client does not first ask whether the job exists. |
| read the results, and delete | 4.4 | 2.7 | It knows their number, and skips the same question twice. |
| the rest | 5.8 | 2.8 | No second wait at the end of the results. |

The 5 s count from the put, so a job that comes after a longer pause pays for a put again. We took that for enough. But a job that was submitted just after the table's disks had gone waited for ever, on a cluster that could have saved a new one.
So a worker must now show a copy before each reuse. That is two more round trips, which the table above does not have.

**The jobs of many tasks are held up by moving them.** With one worker of three slots, the 100 tasks took 67 ms and the readers 76. With three workers of one slot, in the same minute, they took 104 and 109.
There a job makes 21 commits and logs 165 tasks. The replicas use 65 ms of processor time for that, the workers 25 and Python 113, so three cores need 68 ms even if none idles.
And a timeline shows the other workers dry for 15 to 30 ms: the first gives up only half of its excess at a time.

We guessed that the gap comes from a worker that is asked to shed while no slot is idle, and so waits for its next commit. A bank that asked again as soon as a slot fell idle gave 100 and 127 ms, against 115 and 122. That is noise, and we dropped it.

## What is left

- A job's first fan-out should be shared out evenly in one step. That changes the scheduler for all jobs, and needs a quiet machine.
- Jobs that had begun in a shared copy before a write, and rechecked ones, stay there, where only turns tell the writer from the rest.
- A first task that has flushed in a copy of its own fails if its job is suspended and resumed, since it would get another path.
- A user of a worker's machine who has seen a copy's name can make that folder once it is gone, and so keep that version of the program from that machine. Before, that held only for one job.
