# One account of served time

Jobs starved in plain use, in five ways, and no test noticed. The simulator checked that no slot is idle beside a task, and that every job ends. A job that starves passes both, since its rivals end too.

## The invariant came first

`sim --rivals` draws two to eight rivals on one to three workers. Each is a backlog, a line, or a series of one-task jobs. Its tasks are plain, wide, sticky or pooled, and take 40 to 600 ms. All have work for 40 s, and each must start a task every 20 s.

| | seeds that starved |
|---|---|
| before | 18 of 100 |
| with the reported causes removed | 13 of 600 |
| and [runs out of turn](bugs/runs-out-of-turn-starved-their-owner.md), [former light jobs](bugs/former-light-jobs-took-every-slot.md), and the first mistake below | 2 of 700 |
| and the second mistake, and no handing back while no slot is kept | 2 of 2,000 |

In one of those two, an owner's narrow tasks kept fitting, so it was never owed enough for its wide one to get in line. In the other, a worker with a sticky backlog was asked to shed for ever, and each time shed the few tasks of another job. Now the owner whose turn it is may put a task in line, and such a worker keeps one task of each job.

It is a mode of its own, and no check in every seed, since a bound needs known task times and no faults.

## Where a newcomer begins

These options were reasoned, and only the last was run.

| | |
|---|---|
| At the least time among the rivals, as before | Two that come and go keep that from rising. |
| Remember those that have left | By itself it does nothing for new jobs, and each `run` is one. |
| At the most time | A job of short tasks gets one task for each visitor's long one. |
| At a clock that rises by each run's time over the rivals' weight | It is exact. But after a run of an hour, a newcomer waits half an hour for the job that was kept waiting. |
| **The same, but at most 5 s ahead of any rival** | Taken. A job of tiny tasks gets less than its share beside visitors that each run for over 10 s. |

## Large tasks

A worker holds no more of them than can run, so the choice is the bank's. It now uses the worker's own rule, `FairShare`.

- **One account for each worker.** In one for the bank, an owner that is busy on a hundred workers would never have the only one that can run its sticky task.
- **Charged by the bank's clock, from delivery to finish.** The worker's meter leaves out the round trip between two wide tasks, in which the worker is idle. Tasks of microseconds would keep it for a thousand times what they are charged.
- **A wider task gets in line only if it is owed time.** By slots alone it would always be next, since it has none, and two widths would alternate by count.

A job of small tasks that is alone pays one more addition for each run at its worker, and its bank one look at each worker in an entry.

## Our mistakes

- The bank charged a job after it had forgotten the owner, since a job ends in the entry of its last commit. Series of jobs so ran for nothing.
- A worker picked a job by its own account, and the task then went to the best worker. In seed 327 that one never had a turn of its own. Now a worker passes over a task for which another is better.
- A job that left between two steps was a newcomer at each, and waited for a whole round. Seed 143 of `--hostile` showed it: five steps of 1 ms took over 5 s on one busy slot. The last 32 jobs to leave now keep their time.
- Runs out of turn raised the clock, though no rival could have had that time. So beside wide tasks every newcomer waited the full 5 s for each rival, and 19 s in seed 443.
- A worker holds sticky tasks of at most 64 jobs, and those were topped up for ever, so a 65th never began. A model that tested the change showed that. While one is shut out, the oldest now gets no more until it has run out there.
- Making all last runs stay light would have let one task of an hour use up the reserve.
