# Where the slots' time goes

This page describes [9d16dd4c](README.md), which was never released.

## The problem

Four Python jobs on 12 slots, all with tasks of 50 ms, made 236, 18, 47 and 28 tasks a second: a wide one, a chain, one with two
tasks a round, and one whose rounds each read a new table of 150 MB. `explain` printed the same lines for the chain and for the last.
The page said `work 94%` of the last, though its tasks slept for 50 of those 261 s and spent the rest in `map`.

## What is counted

**Slots, and not tasks.** A run that waits for a table leaves its slot. If another run takes that, the wait has cost nothing, and more
workers would still help. So a wait counts only for a slot that it keeps, or that stays free. The parts then add up to the cluster's slots.

The four parts that were asked for were too few. Each further one is there because some job would be misjudged without it:

| part | without it |
|---|---|
| `waiting_for_cores` | 12 slots that spin on 4 cores seem to want more slots. So does a worker that keeps tiny tasks to one thread a core seem idle. |
| `waiting_for_banks` | A job that flushes in a loop seems to compute. |
| `other_jobs`, `ready_tasks` | A starved job looks like a narrow one. `unfinished` cannot tell them apart, since it counts continuations that wait. |

The wait for a core is the kernel's own count, from `/proc/ID/schedstat` of up to four threads or provers for each report. The machine's
CPU use would not do: it knows nothing of `taskset` or a quota.

## How

| option | |
|---|---|
| Exact sums in the meter | Not built. It knows only of waits that leave a slot, which a put or a flush does after 250 ms. To tell it of the others, each `map` and `put` would take the worker's lock twice and end its burst. |
| **Samples** | The thread notes its wait beside its burst. The reporter looked at the runs eight times in 2 s already, and now reads that too. A task that uses no table runs no new code. |
| The client asks every bank | Not built. `status` is polled five times a second, and would wait 2 s for any bank that is down. |
| **Banks tell the home** | One message a second between each two banks while they are busy, and none while they are idle. A status stays one query, and the list of all jobs has the figures too. |
| Workers send seconds | Not built. Reports come in lumps, so idle time, which is what is left, would go up and down. |
| **Workers send rates** | Each stands until the next, or for 6 s. The price is a lag of about 3 s. |

A leader's round reads each worker's latest report once, and a worker lists only the jobs that it has. Nothing is logged, so the home's
next leader starts from zero. For a bill there is [`slot_seconds`](../cost.md).

## The sentence

The rules in `protocol/src/bottleneck.rs` use shares, and no number of slots but "about one". Python jobs on 4 workers of 3 slots, 20 s in,
unoptimised, on 4 cores of a machine with a load of 25:

| job | slots | it is limited by |
|---|---|---|
| wide | 11.8 computing | the number of slots |
| a chain | 1.0 computing, 11.0 idle | having one task at a time |
| two tasks a round | 1.6 computing, 10.4 idle | having too few tasks at a time |
| a hot table | 2.2 computing, 5.0 waiting for tables, 4.5 idle | reading tables |
| each task emits a table, syncs of 300 ms | 0.3 computing, 11.7 saving | saving tables |
| a small table a round, the same disks | 1.3 computing, 0.8 saving, 9.7 idle | saving tables, but only just: 35% |
| beside two other jobs | 3.8 computing, 8.0 in other jobs | other jobs |
| for a pool without workers | 12.0 idle | an operator |
| tasks that spin | 3.2 computing, 8.8 waiting for cores | too few cores |
| flushes in a loop | 1.1 computing, 10.3 waiting for banks | its banks |
| one empty task a scope | 0.1 computing | the time between its tasks |

The chain had 18.5 slot-seconds in 18.5 measured seconds, and the meter 19.9 in 20.

**Where it is weak.** A save that a whole round waits for counts as one slot, since nobody knows how wide the next round is. With wider
rounds the sixth job would be called narrow. To give such a save all of its worker's free slots would instead blame the disks for any chain that
puts. A `writer`'s writes, the start of a prover, and the copy of a table's bytes out of Python count as computing.

**Found by trying to break it.** Only a prover's main thread was read for its waits for a core. Four slots that spun behind a shell script, on crowded cores,
were thus "limited by the number of slots". Now all threads of the prover and its descendants are read, but for those that end before the report. And a job that was 2 s old,
and had every slot, was "limited by where its tasks can run": its bank had told of the ready tasks, and its workers not yet of their slots. That sentence now waits for 5 measured seconds.
