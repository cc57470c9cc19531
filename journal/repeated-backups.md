# Backups that are repeated for hours

With 6 of 60 machines gone at once, a job stood still for a lost table in 6 runs of 7, and with a third gone in 9 of 9. Its way back is its last backup. But a backup was built as
[a suspend that goes on](cuts.md), to be made once on a calm cluster. A six-hour search needs dozens, while workers die, from clients that may be killed or run twice.

## Deaths

A fence put the dead worker's tasks in a queue and sent a count to their home, and either stirs the job. A bank copies about a million tasks a second. So with a death every 2 s, no job of more than two million
tasks a bank had a cut while its workers still held tasks, and each try kept it paused for up to five minutes.

| option | |
|---|---|
| A bank that was not stirred keeps its pages. | Our earlier plan. The stirred bank must still copy between two of its deaths, and each death stirs the home. Parts of different moments would need a new argument too. |
| The leader puts off fences during a cut. | Other jobs' tasks would wait for this one's copy. And a worker that leaves, crashes or starts again ends its identity without being asked. |
| Copy the workers' tasks first, in one entry, and let the rest of the cut pass over them. | Every way from a fence to a queue or another bank would need an exception from the stir, which is what makes a cut safe. |
| **The tasks stay where the cut looks for them.** | They could not have run before the end of the pause anyway. No stir has an exception, so a move that we have overlooked still costs only a cut. |

So a job is **fixed** from the moment at which a bank is at rest until it goes on, and a task that comes back meanwhile is **stranded** under its worker's id. The identity is fenced at once, and other jobs' tasks run again as ever.

The fence was not the only way in which a death moved tasks:

- A draining worker hands its tasks back, and so does a lender whose borrower has died. So commits strand tasks too, through the same function.
- Sticky tasks follow their keys to other workers, both at a death and at a join. Queues are sorted anew when the known types change, and the pauses of failed tasks end. All of those move by one function, which now passes over a fixed job.
- What the dead run had staged holds credit, and giving that back stirs its issuer. It is stranded with its task.
- A bank that has finished its part must stay fixed, since what it sends would stir one that has not.

A death before a bank is at rest still costs a cut, but nothing has been copied by then. So does a run that had ended before the pause and is committed only once its tables are saved. No death makes more of those.

In `a_job_is_cut_while_a_worker_dies_every_two_seconds`, slow disks make a copy of 1,500 tasks take about 24 s. Each of four seeds has its cut after 12 deaths. The story first allowed 20, and passed without the stranding:
a paused job gives new workers no tasks, so deaths stop stirring it once all six workers have died. A bank of 200 would need 400 s for that.
The first 160 seeds of `--suspensions` passed with 5,619 whole cuts, and in half of them workers are killed whenever a job is fixed.

## What is written

Tables were reused by their hash already. But in S3 a reused object was uploaded again once it was an hour old, to keep it from a purge by age: five more uploads of every lasting table in six hours.
A copy of an object onto itself would move no bytes, but the library has no such request. Rules for expiry count in days, and a backup is soon replaced, so it now waits 12 hours. A suspend may lie for weeks, and keeps the hour.

Each reused object is still read and checked. That takes no slot, and the copy that a job goes back to must be sound.

## Two writers and a reader

The place was safe with two writers, but only for a single overlap. Three faults needed a row of them.

- **It could grow for ever.** A writer removes nothing once a later edition is claimed, and it let go of its cut before it looked. A second client that waits for that cut claims at once. Now it tidies first.
- **Killed tries piled up** until one succeeded. A job has one cut at a time, so whoever has it knows that all earlier tries have lost theirs, and clears them. It renews its cut between its claim and the clearing:
  a client that was paused could otherwise claim late, and clear away its successor. Before, any failure at the place cleared every other try, so one client's trouble failed the other's backup.
- **A resume never ended** beside backups that came more often than it took, since each removed what it was reading. We had meant only to document that, until a test with backups back to back hung.

| for the reader | |
|---|---|
| Keep the last two copies. | Only doubles the time that it has, and the room in any case. |
| Keep the tables that it has loaded, and go on with the next copy. | It catches up only if it reads faster than workers write. |
| **Once overtaken, it leaves a hold: the manifest under another name.** | An undisturbed resume still only reads. A dead reader's hold cannot be told from a slow one's without a clock, so writers honour the latest three. |

## A table without a copy

A backup waited 30 s for a table whose home knew of no live copy, and 5 minutes if the copies went while it read. It now asks the home while it reads, and fails after 5 s without one: a worker that only starts again is back by then.
It fails even if the place has that table already. Such a backup would be sound, but its job has been standing, and is about to go back.

## Slow uploads

A worker gave each file 30 s. Three objects of 16 MiB on a link of 8 Mbit/s need 50 s, so all were thrown away and sent again by the client. The client's own first try had 42 s, whatever else it was sending.

The right rule is "for as long as bytes flow". But the library's request body gives no sign of progress, and a client of our own would have to repeat all its settings. So a request is charged only for its part of the process's time on the line,
and a worker knocks meanwhile, to leave a silent place after 30 s as before. Our first version counted tiny requests as sharers too, and a lost one was then noticed four times later. Below 400 kB/s for a process, a first try is still given up.

## What it costs

`bench/backups.py` runs `bench search --shuffle --blocking` with tasks of 100 ms, once without backups and once with one after each tenth. These are single pairs in a development build, with two banks
on four cores that compilers and simulators used too. So they are only a guide: one pair came out quicker with backups. No backup failed, and every answer was right.

| workers | without | with | cost | a backup took |
|---|---|---|---|---|
| 4 of 8 slots | 44.4 s | 45.0 s | 1.4% | 0.35 s |
| the same, beside the next cluster | 64.7; 64.6 s | 69.2; 66.1 s | 7.0; 2.4% | 0.8; 1.0 s |
| 6 of 4 slots, one killed every 2 s | 68.6; 68.7 s | 71.7; 70.1 s | 4.4; 2.1% | 0.9; 1.1 s |
| 4 of 8 slots | 186.3 s | 180.9 s | -2.9% | 0.53 s |

The job stands only for the cut, which cost 0.06 to 0.45 s a backup here, and takes a second more for each million tasks that wait at a bank. So the aim of 3% is missed by some jobs of a minute. One of six hours could stand for 65 s each time.
With `bench/suspend.py 0.4 20 3`, a first copy of 400 MB took 0.58 s, and a second, which only checks, 0.37 s. An optimised build, many machines and a real S3 were not measured.

## A cut that waited for itself

Three of 640 seeds of `--rewinds` had a backup wait for good. A bank at rest keeps each task that comes back until the cut has ended. One of those was the last member of a goal that its graph had given up, and the graph's bank does not come to rest until such a scope has closed.
A bank that keeps a member of a cancelled scope now spoils its cut, which frees the task. That costs one more cut, and only when a cancellation crosses the pause.
