# What a job cost, and how much of it is left

A service that raced three solvers could bill 13 of at least 35 slot-seconds with a counter of its own, since counters take effect only for runs that count.
The status page had a sampled figure, which began anew with each leader.

## Who measures

| option | why not |
|---|---|
| The bank, by how long a worker holds each task | It cannot tell a task that runs from one that waits there, and never sees most tiny ones. |
| Saving the page's samples, four a second | A job of 0.2 s would cost nothing or 0.25 s a slot. The sampler also skips abandoned runs. |
| A field in each finished task's counts | Those are dropped with every run, loan, hold and staged part that does not count, each in its own place. |
| **A meter on each worker, beside its tasks** | Chosen. It sees a run start and stop, and nothing of its fate. |

Each commit reads the meter, with the runs that go on, and a worker with nothing else to say commits once a second while it runs anything. That bounds what its death loses,
and costs a bank of 250 workers at most 250 small commits a second. A burst is one run to the meter, so a tiny task pays nothing.

Two kinds of run have no slot, and charging them would put a bill above slots times time: those that wait for table bytes, and those that have started ahead.
A thread takes one of the latter without telling the state, so the meter seats the oldest whenever one fewer is ahead.

`uts` on T1L, four alternating runs on four cores of a busy machine, took 5.4 to 6.3 s at 6b514bc1 and 5.6 to 6.6 s at 63767f48, which has other changes too.
The workers' processor time for a task was 142 to 146 ns before, and 144 to 151 ns after. Ten races of three sleeping solvers were charged 24 slot-seconds, where their own counter had 5.

## How it gets home

Commits and channels already deliver once, so sums are enough, and nothing needs a number for each worker.

- **With a share, if the commit has a report for the job.** Otherwise a verdict could overtake the cost of the last task, which is all that a small job has.
- **Without one otherwise.** A cancelled run has given its share back, and making the verdict wait for it would let one stuck solver hold up its job. So the figure may rise after the verdict.
  Freezing it there would hide just what the service could not see.
- **In a loan's return.** A borrower has no reason to commit before its second is over, so a short chain's verdict would lack most of its cost. The price is that a lost return loses its part.
  The borrower cannot know whether it arrived, and too little is better than twice.

A cost does not stir its job, though it changes the job's record. Otherwise no job with a long run could be backed up. The copy has the figure of its moment.

## Unfinished tasks

Spawned less finished looks free, but banks drop tasks in many ways: cancelled scopes by the million without reading them, duplicates of unique tasks, shared goals, write-offs.
Each would need its line, and one that is forgotten would leave the number wrong for good. Asking every bank at each status would make it as slow as the slowest bank.

So each leader counts its bank's tasks once a second, from sizes that it keeps anyway and one more for each worker and job, and sends what has changed to each home.
An error lasts a second. Both ends keep the counts in their state, so an election changes nothing.

## Metrics

Only the 25 oldest running jobs had series, which was the page's limit and had no reason of its own. Now every running job has them; a bank is home to at most 10,000.
The cost stays for 10 minutes after the verdict, since most small jobs begin and end between two scrapes. Keeping it until deletion would grow without bound for a service that deletes nothing.

## Details that the manual leaves out

[The manual](../docs/costs.md) has what a user must do. These details hold too.

- A worker that dies or is fenced loses what it had not told its bank, which is a second of each run unless it was cut off. A loan whose return is lost or too late loses up to 0.25 s of its runs, and a bank that is written off loses what it had not passed on.
- Each bank counts its unfinished tasks about once a second, and the last count of a bank that is down stands. Tasks on their way between banks are left out.
