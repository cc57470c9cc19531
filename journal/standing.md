# A bad machine or a bad task

## The problem

A task had three tries, at once, from the bank's ready queue. That feeds the emptiest worker first, and a worker that fails in microseconds is always the emptiest.
So one worker of 20 without the solver failed 6 jobs of 6, and so did a service that was down for 0.3 s. `allback bench weather` failed with `broken` and with `outage`.

Errors, hindered runs and crashes each had their own path, and hindered runs had two back-offs: a sleep of 100 ms in the slot, and a list on the worker.

## What we chose

Every failed run goes to the bank in one form, with a blame. The bank pauses the task, and sends it to the place that has least in common with its failures.
Both of the worker's back-offs are gone. The bank also keeps a standing for each worker and type, from a count of successes in each commit.

| question | chosen | rejected, and why |
|---|---|---|
| Where does a task pause? | In ready queues by round due time, so that spills, cancels, audits and retirement cover it. | On its worker: in an outage the whole frontier fails, and a worker cannot spill. Throttling the job: 10,000 bad tasks would stop the rest. |
| Who knows the job's age? | Its home. A task goes there when a young job's span is over. | A start time in each task: a cost for billions that never fail. |
| How is a worker kept out? | A short list on its identity, and it is fed last. | Taking the type out of its profile: that moves the whole common queue at each trial, and shipped jobs all share one type. |
| What clears it? | Its part of failed runs falls below a third. | One success: a worker without the solver succeeds at every inner node of the same type. |
| What is proof? | Its tasks succeed on a worker that fails a quarter as often, or less. Success on any other counts for it. | Any success elsewhere: after an outage that convicts everybody. Comparing with its bank's workers alone: a bank may be a sick zone. |
| Before proof? | Eight failures, at four times the median's part, stop it. | Any streak of errors: a million bad tasks would slow every worker to a trial now and then. |
| Whose record is it? | That of a site: bank, domain, host and lowest free seat. | The identity's: a machine that crashes gets a clean one each time. The host's: one worker of several may be misconfigured. |
| Which clock? | The sum of the steps between one leader's entries. | The wall clock in the entries: the next leader's may be hours off. |

Rejected options were reasoned about, not measured.

## Crashes

Crashes kept a rule of their own for a while: the third convicted, with a reprieve and a forced move as patches. Three machines on which every task crashes could then fail a job.
A crash is now a failed run like any other. It is the task's error if that ran alone, and otherwise counts only against the worker. Three things had to differ, since a try costs a process.

| | why |
|---|---|
| The first pause is 1 s, and the span at most 8 s. | At an error's pace, by arithmetic, a young job would cost 12 processes and an old one 300. Pauses that double up to minutes would cover a whole outage with 15, but P5 allows 5 s without a run. |
| The first crash that weighs asks the job's home for the span. | An error asks only when it has had enough, and begins again if the job is older. That would waste up to four crashes. |
| A worker whose last run failed is not sound, for errors too. | A machine that begins to crash fails one run in each life. Its 30 earlier successes would vouch for it through a dozen crashes. |

In the simulator, on 1 to 24 workers, a task that crashes everywhere fails a new job within 2.5 s and 6 crashes, and one of 15 minutes within 10.5 s and 10 crashes. It was 3 crashes.
A first task finds the one healthy machine among six, and a search goes on when 6 machines of 12 begin to crash. The price falls on workers that nothing restarts: a bad task now ends up to ten of those.

A suspect needs a whole worker, and the emptiest is the one that it has just crashed. So only its first three tries may go there. After that it waits for the best place, however busy:
five idle machines that crash and one busy one that does not look exactly like a bad task.

## Slow machines

Slowness is a second flaw in the same standing, with the same spells, trials and naming. Each commit brings the sums of the logarithms of its runs' times. The bank holds those against the usual
for the same job and type, in a cumulative test for a shift by 16 times, in which no run counts for more than a quarter of the proof. A mean would follow the one longest task.
With Pareto and log-logistic times, 60,000 runs each on 12 workers named none, and a worker that was 30 times slower was named within 20 of its runs.

A late run is cancelled and started again, and does not race its second run. A commit merges a task's effects with those of its unlogged descendants, so a bank cannot
discard one task of it. A race would have to make the first run speculative. On a machine that is 30 times slower, it would win only from the last 3% of its way.

Both designs start the second run at the same moment, so a race gains only where the first would end sooner. Take a task of length T on a machine that is k times slower, which has run for t when a slot comes free.
A move ends at t + T, and a race at the earlier of that and kT.

| k | a race wins if the run is in its last | it then gains on average | over all late runs |
|---|---|---|---|
| 30 | 3% | T / 2 | 0.017 T |
| 4, the least that counts as slow | 25% | T / 2 | 0.125 T |

That is arithmetic, for a t anywhere in the run. It is paid once, at a job's end, and is never over one T: 0.25 s of the 30 s of `weather`. A move also frees the slow slot, and no effect outside happens twice at once.
No task is moved for ever. It is late only on a worker that is proven slow, it then shuns doubted workers, and after two stops of any kind it stays. In the simulator, twelve tasks of 20 s among ones of 0.1 s
ended after 20.03, 20.44 and 20.61 s with one, two and three slow workers of ten.

Runs that have not ended are no evidence. Under a heavy tail, the slots of a healthy worker also fill with long tasks.

## What it gained

`allback bench weather --table-bytes 10KB..1MB`, as time over the bound. It is the dev profile, with four such runs at once on four cores, and one run each, before the last two changes below.

| | `calm` | `broken` | `outage` | `slow` |
|---|---|---|---|---|
| before, seed 2, with the default tables | 1.08 | failed | failed | 1.36 |
| seed 2 | 1.06 | 1.07 | 1.11 | 1.10 |
| `--seconds 10 --task-ms 100`, seeds 2 and 3 | 1.19, 1.18 | 1.14, 1.12 | 1.14, 1.12 | 1.11, 1.13 |

What keeping a slow worker out gains, and what moving its runs does, was not measured apart.

## What failed

The simulator's `--weather` and its stories found the first four.

- **"Three errors and the span is over."** The verdict then rests on the one try that comes after the span. Two errors in a hiccup and one by chance ended a job, in 2 seeds of 47.
  Now only errors after the span weigh.
- **Wall time as the span.** A task that met a sick worker, and then waited in a queue, had used up its span before any outage. Now a wait at most doubles what is spanned.
- **The least loaded of the workers already tried.** After a hiccup that is the sick one, five times in a row: 9 seeds of 600. Now it is the one tried longest ago: 0 of 600.
- **A trial of one task for each slot took 147.** A commit counted the tasks that it handed back as still held, so the bank saw a free slot for each error. That was in the released code too, and had fed the black hole.
- **Every error waited for the next review, up to 10 ms.** A sick worker's slots are refilled every 3 ms, so with two slots it was stopped after 12 errors, and a trial took 6 to 8 runs: 58 in 7 s, of two types.
  Now the eighth error, and one on trial, are judged in the entry that brings them. The others still wait, since a review looks at every worker.
- **A fourth crash if the third was on a worker with many failures.** Bad tasks alone give any worker those, so a test of "three crashes" failed in two runs of about ten. That rule [has gone](#crashes).
- **Every run as one sample of speed.** A tree's inner nodes are tiny on any machine, and one descent cleared a slow worker. A run of under 2 ms now weighs an eighth.
  That was still too much for a worker on which every leaf hangs, and a test's hangs were cut to 3 s to hide it. Leaving such runs out of the sum then [kept a healthy worker out](bugs/recovered-worker-stayed-out.md).
- **A run is late by its own job's usual time.** At a bank where none of the job's tasks had finished there was none, so a task of 20 s stayed for 600 s on a worker that was known to be slow. Now the job before it is the guide.
- **Evidence of slowness for each type alone.** After a job of two types and 13 to 16 s, a slow worker was still unnamed in 8 simulated runs of 30, and then kept a long task of the next job.
  Now one more sum takes all of a worker's runs, and counts for any type with a slow or late run there. To add up the types' sums instead would convict a sound worker that has a little against it in each of many.
- **Proof only from a worker that hardly ever fails.** Beside other jobs' bad tasks there is none, so a sick worker was kept out but never named. The outside check found that.

## Limits

- A worker fails what is in its own queue until its bank's answer comes. Each of those tasks loses one pause.
- In an outage every waiting task is tried, up to once in 2 s, as fast as the banks can go.
- A slow worker is compared only with those of its own bank, and only after a slow run in each slot and more. One that hangs is found only through time limits.
- An outage in which tasks crash, and do not merely err, is outlasted for 8 s at most.

## A trial needs only a rough mean

Once late runs counted only against a known usual time, a worker that was proven slow got eight tasks of the next job's line in one trial of 14 s. Its bank needed most of that time to see 32 of the line's runs.
Now they count after 8 runs. From then on a run that ends in time also speaks for its worker, so the two still count in the same places. A run that ends speaks against its worker only after 32, as before.

## Details that the manual leaves out

[The manual](../docs/failures.md) has what a user must do. These details hold too.

- A task that has erred goes to another failure domain, or else to another host, or else to another worker. Long waits for a slot count only in part toward the span of its tries, and what a run has saved by checkpoints counts with 2 s at most.
- Each shipped job counts as a task type of its own. Errors that are as likely everywhere, as those of a bad task or in an outage, keep no worker out.
- Successes clear a sick worker, and so does a minute without an error.
- It takes a slow run for each slot, and two more, to tell that a worker is slow. Runs of under 8 ms never count as slow.
- A sticky task leaves its key's worker once it has erred three times, has excused an error, was stopped for its memory, or may have crashed a worker.
