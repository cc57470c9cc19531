# Small jobs beside a huge one

## The problem

A service gets small searches while a huge one runs. On eight workers of one slot, a line of ten nested scopes took 0.19 s alone, and **100 s** beside tasks of 5 s.
The aim: with 1,000 jobs at once and 100 new a second, beside a huge job of long tasks and one owner's flood, a small job is late by 0.25 s at the median and 2 s at the
99th percentile, also while a machine fails. Nobody says which jobs are small, and a job that is alone loses nothing.

There were two causes. A task was bound to a busy worker, and waited for *that* worker's run though another ended sooner. And each time that a small job passed through
its bank, which a scope does twice, its slot went back to the huge job.

## The options

| | |
|---|---|
| Stop a long run | A Rust task cannot be stopped, and its work would be lost. Not built. |
| Start a small task beyond the slots | Slots stand for cores, memory and licences, and nobody knows beforehand that the task is short. Not built. |
| Mix sooner, or put small jobs first on each worker | A newcomer was first already, by having the fewest slots. It mends neither cause. Not built. |
| Bind late: the task waits at the bank for the first slot anywhere | It mends the first cause, and is enough while long tasks end many times a second. |
| **Also keep slots vacant** | It mends the second. **Chosen,** as [the reserve](../crates/sched/src/reserve/mod.rs). |

What each part gains, in `sim/examples/service.rs` on 12 workers of 8 slots and 2 banks, with a flood of 100 jobs and seed 0. Delays are seconds beyond a job's longest path.

| | 20 jobs/s beside 5 s tasks: median; p99 | slots busy | 5 jobs/s beside 60 s tasks: median | slots busy |
|---|---|---|---|---|
| before | 1.03; 8.4 | 100% | | |
| binding late | 0.131; 0.75 | 99% | 1.16 | 99% |
| and 2% vacant | 0.074; 0.65 | 99% | 0.124 | 96% |
| and slack, which a flood may take | 0.055; 0.74 | 97% | 0.045 | 98% |
| which it may not | 0.034; 0.47 | 95% | 0.039 | 97% |

**Slack** is for the swings in what light jobs need. Slots that they have used stay vacant, up to a few times the root of their mean use, as in the staffing of call centres. At 100 jobs a second, with a
machine failing, 0, 2 and 4 times the root gave medians of 0.107, 0.040 and 0.016 s, with 91, 88 and 82% of the slots busy. It is 3. Beside tasks of 250 ms it cost 10% of the slots for nothing, so the slots that
will soon come free are now taken off: 4%, and a median of 0.019 s for 0.013.

## Which jobs are light

- **By the time that they have had** fails both ways. Nine endless jobs on eight slots would stay light for half a minute, and a thin line of ten seconds would not.
- **By the slots that they have now** makes each of a thousand endless jobs light for ever.
- **Chosen: until it has had its fair share for 2 s, and still wants more.** That needs no scale, and time spent waiting does not count.

A flood's jobs stay light, and wait at the bank for their owner's share. Calling them all heavy looked simpler. But after a quiet time every owner has a backlog, and would then be placed so slowly that it kept one.

The leader decides, so that the policy may use floats and clocks. That costs each task one more log entry. The replicated state has only the list of heavy jobs, so that the ready queue sends no other to wait on a worker.
Workers keep their slots across an election, and tell the new leader.

## On real processes

`allback bench weather --kinds jobs --table-bytes 10KB..500KB`, on 32 cores, with replication, syncs and TLS. Each row is one run with a new seed, at 100 jobs a second, and every answer was right.
"Frozen" is one worker stopped by SIGSTOP halfway. All but the last two have `--task-ms 5000 --seconds 40`.

| machines × slots; banks | jobs at once; in the flood | median | p99 |
|---|---|---|---|
| 80 × 64; 2 | 1,032; 2,000 | 0.041 | 0.42 |
| 80 × 64; 2, frozen | 993; 2,000 | 0.038 | 0.42 |
| 80 × 64; 1, frozen | 999; 2,000 | 0.045 | 0.43 |
| 96 × 1; 2 | 99; 192 | 0.033 | 1.7 |
| 12 × 8; 1, frozen | 163; 192 | 0.027 | **2.6** |
| 12 × 8; 2, tasks of 250 ms | 39; 2,000 | 0.022 | 0.15 |
| the same, frozen | 42; 2,000 | 0.020 | 0.14 |

At the full load each leader's process took about one core. Five such clusters at once, at a load average of 76 to 99, had medians up to 0.58 s and a p99 of 1.9 to 2.2 s at the full load, and once 12.7 s on 96 slots.

## What failed

- **Light jobs went first in every slot of a worker.** A second large job then had 72% of the cluster for its first seconds. Now they go first only in kept slots.
- **A flood of long tasks got three quarters of the slots.** Each of its jobs became heavy after 2 s, and ceased to count toward its owner's share.
- **One owner of all small jobs passed for a flood** at each burst, and had a median of 0.40 s. A flood is now twice the share.
- **A light job that only lay there,** waiting for a disk, had one of two slots kept for ever. Now only a task that waits for a slot renews the reserve.
- **The slots of a job that had just become heavy passed for vacant** until its workers reported, and the truly vacant ones were given up.

## What is left

- **A load that begins all at once** gets slots only as long tasks end. A quarter of the slots takes a quarter of a long task's time, which probably makes the p99 on 96 slots above. Beside tasks of 60 s the simulator's was 7 s.
- **Mixing stays.** It still shares workers among heavy jobs and spreads priorities, and serves light jobs where no slot can be kept. It picks jobs and not owners, so it is slow to spread one heavy job among hundreds.
- **No slot is kept beside a task of several slots,** which takes any that comes free.

## A worker that lasts for one task

A ready queue that had been emptied began its next round with the oldest job, so if no worker lasted for a second task, that job had every turn. Each round now begins at a drawn place.
`sim/tests/small_jobs.rs` has the story.

At first that place was anywhere in the round. Jobs that left and came back then overtook one that had drawn a late place: in a hostile seed, seven wide tasks went ahead of an honest job's, which missed its 5 s.
Now only the last sixteenth of the round is drawn from.

## A small job with a limit on slots

This is why [that limit](owners.md#a-limit-on-slots-which-was-built-and-left-out) was left out. Ten nested scopes with `max_slots(1)` took 45 s in the simulator, on 16 workers of one slot that ran tasks of 5 s. A bank spread free permits over busy workers before its leader could pass a task to a kept slot.

Each try of a task that errs waited in the same way, so such a job took 80 s to fail.

Not spreading those of a light job gave 15 s, so there is a second cause, which was not found. It also cost the large job a slot for good beside a long job with a limit of 2, which never becomes heavy. It was not kept.

## How steady the stories are

The stories of `sim/tests/small_jobs.rs` each run one seed, and their long tasks all take 5 s, so whole workers come free at one moment. We ran two of them with other seeds.

- **The flood's story** wants the huge job to have 6 to 9 of 16 slots at each of ten looks, and each small job to take under 0.4 s. It failed in 6 of 12 seeds, and after an unrelated change in its own. We guessed at idle slots and at chance. A trace of each plan showed the two causes below.
- **Lines of nested scopes** on two banks with four slots a worker took under 0.4 s in 139 of 140 seeds, and 0.43 s in one. In a draft without costs one line took 5.1 s, so it met no kept slot. That cause is not known: 45 more seeds, half of them with long tasks of 0.6 s and no pause between lines, did not show it.

| the flood's story | seeds that failed | |
|---|---|---|
| before | 6 of 12 | The flood had 4 to 8 slots. |
| a flood's job stays light for its only runs | 2 of 20 | Both had a small job wait 4 s. |
| heavy jobs go first in idle slots | 6 of 8 | |
| both | 0 of 32 | |

**A flood lost its slots at each task's end.** A job of one long task became heavy after 2 s, so its slot was no longer kept, and went to the huge job. The flood got another only when a long task next ended.
Such a job wants nothing more, so it now stays light. At first we counted only the runs that ended after those 2 s. A flood of lines then had 12 or 13 slots for a time, where it had had 9 to 11. Now a second run's end makes it heavy, as before.

**A flood used up the vacant slot.** The leader gave back a spare slot on a worker that had none of the huge job's tasks, and the bank filled it by turns, with a task of the flood. A worker counts a light job's run as being in a kept slot, so the vacant one went to the huge job.

A flood of lines still makes a small job wait now and then: 1.6 s, once in 130 jobs. That was not traced.

`service-giants-calm` failed in its first run here, in a test build on a busy machine. The giant's first task spawned for 0.6 s and was billed for that, but had recorded only the 3 µs before its first spawn. The bill was right. That task now records that it still runs.

`service-giants-processes` broke P5 in its first run, and was not repeated. After a power loss of all banks, one job waited 5.92 s for its verdict and another ran nothing for 5.33 s.
The replicas took up to 1.4 s to read their folders, and 2.2 and 3.1 s passed between the start of a bank's roll call and the hand-over that follows it. Tasks began 0.6 s after the later hand-over.
Its four cores also ran a build and three other clusters. Whether that explains it is not known. The six other `service` scenarios passed.

## Details that the manual leaves out

[The manual](../docs/scheduling.md) has what a user must do. These details hold too.

- While such jobs come, each bank keeps 2% of its slots vacant for them: at least one, and more if they are many. The large job has those back when none has come for the time of eight of its tasks, or ten minutes. One owner's flood gets that owner's share, and leaves the vacant slots to the others.
- No slot is kept on a bank that has only one, or on a worker while it has a task that needs several slots or reserved memory.
