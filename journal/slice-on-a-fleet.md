# The slice on many machines

## The questions

On 32 cores the main job's shape uses 89 to 91% of its slots, but its tables cross no link there, and its 600 workers share one cache. Only machines can say:

1. With full-size tables on 118 machines, how long does each chain spend making, saving and queueing, and does the largest of those yield? That is the fleet on which fac8da89 used 70%.
2. Does the whole slice keep its slots busy on about 1,000 machines, under faults? allback had never run on more than 250.
3. The first such run was cut off. Does the slice reach an exact verdict at that size, are its tables freed, and where do its chains lose their time? 800 machines are the most that leave time for that.

**Both aims were missed: 66% for 85, and 61% for 95.** The verdicts were exact. One small change stayed.

## The quarter

A quarter of [the slice](../docs/performance-fleet.md) has 5.5 million tasks, a depth of 275 and 825 tables. It ran on 2,006 workers on 118 two-core VMs, with 4 banks on three more. Every row is one exact run of seed 7101 with two machines killed, on 6d647472 with [a trace](../lab/slice). Letters name sets of VMs, whose speeds differ.
A set's second run finds pages that are warm, which takes a third off the making of a table. So only differences of over 10 s mean much. The 70% of fac8da89 had another seed and other VMs, and we did not run it again.

| | VMs | seconds | of the slots | slowest chain: making, saving, queueing | a save | fetched |
|---|---|---|---|---|---|---|
| as it was | A | 182 | 65% | 23, 101, 31 | 4.9 s | 99 GB |
| **six streams,** and a bank's levels take turns | B | 179 | 66% | 27, 94, 32 | 4.6 s | 106 GB |
| that, and puts that never wait | B, second | 171 | 69% | 29, 2, 118 | | 110 GB |
| six streams, and idle disks | C | 171 | 69% | 28, 70, 46 | 4.4 s | 158 GB |
| that with 8 banks on 6 machines, one machine broken, and three leaders killed | C, second | 168 | 70% | 25, 81, 38 | 4.2 s | 129 GB |

Only killed workers were fenced. A broken machine and lost leaders cost nothing that we could see.

## Why the slots idle

A chain cannot run ahead and leave a stock of work, since nothing tells its next step from the bushes beside it until those have been explored. About a second after it begins to put, it has nothing left for any slot.
So four chains are four customers of one server, who go away to think. Each needs 22 s of the whole fleet. Erlang's formula for that has the fleet idle for 28% of the time if each is away for 80 s, and for 48% at 135 s.
We saw about a third.

With this seed a slow chain puts about 23 tables. On machines with nothing else to move, a table took 0.8 s to make and 2.5 s to save. That is 76 s, and with 15 of work and 30 of queueing already more than the 118 s that the slots need.
Before that come 5 to 8 s in which the root puts its two tables alone, and after it 5 s of tail. **So about 80% is the most that these VMs allow while puts wait,** by that estimate, even if no two transfers ever met.

Making is the host's: memory that a VM has not used for 5 s costs 0.7 to 1.4 s for 256 MiB, as huge pages too, and 0.02 to 0.18 s when used again at once.

## A save between idle machines

`bench line --table-bytes 255MB` on 8 VMs. Means of 8 to 13 saves, in seconds. The hosts were slower in the second series.

| | first series | second | of the table, sent twice |
|---|---|---|---|
| three streams to each disk | 2.21 | 3.11 | 35% |
| **six** | **1.73** | | 20% |
| six, and four times the queue for the disk | | 2.10 | 33% |
| twelve, and that queue | | 2.30 | 27% |
| three, and a disk waits for its partner | 2.22 | | 9% |
| six, and the same | 1.92 | 2.40 | 8% |
| three, and queues of 32 and 128 MB | 2.05 | | 17% |
| no partners | 2.53 | | all |

We had taken the second round, in which a disk is sent what its partner did not pass on, for waste. It is not: the slower disk takes bytes at its own pace in both rounds, and to end the round only slowed the other.
Plain TCP needs 0.7 to 1.6 s for these bytes. A plain relay that also syncs them, through the page cache, took 3.0 to 8.4 s, though some of those overlapped.

## What lost

**Idle disks.** In the first run a save of 255 MB took 2.8 s if none of its three machines moved another table, 5.4 s if a receiver moved three or more, and 9.0 s if the putter did too. So a putter asked each disk for its machine's load, and
passed over the busy. We expected 1.2 s a save, and got 0.25: the putter cannot be chosen, a load begins after the question as often as before it, and asking took 0.13 s. Passing over the readers' worker cost half as many fetches again.
With one worker to a machine it would gain less still.

**Puts that never wait** break P5, so this was only to see what a design that kept it could gain at best. The wait just moved: three steps in ten are keyed, most of them to another bank, which takes no task until its tables are saved.
A keyed step waited 1.0 s in place of 0.3. With [loans that stay in their bank](local-loans.md), a window of unsaved bytes is therefore not worth designing. Those had cost 0.8% on one machine, where saves are short, and we had not seen that they close this way.

**Levels that take turns.** While the root's bush lasted, banks had 1,400 to 2,100 tasks waiting, deepest first, and two steps of chains waited 10 and 20 s. With turns the longest wait was 8.5 s, but the four chains' queueing rose from 176 to 202 s.
Their slow start is their fair share: each has one of up to 16 families, and got about 9% of the slots. To give them more, a worker would have to know which families are wide, and its own queue has two or three tasks of each.

## The slice on 1,000 machines

4,000 workers joined within 20 s. The job ran at 89,000 to 91,600 tasks a second from 20 to 81 s, where the healthy slots allow 92,000, with a machine in 100 broken. Once the root's bush was done it ran at 17,000 to 73,000, and 47,000 on average.
Its leading chain took 0.57 s a level, where all must take 0.43. So the banks and the scheduler keep up at this size, and the chains are the limit here too. We had predicted 76%, from saves that seldom meet.

The run was cut off at 245 s, with 14,769,483 tasks counted, because our time on the machines ran out: to start them took 13 minutes, the job began seven minutes after that, and we had allowed for 26 in all.
Its traces went with them, so we cannot say why it was slower than predicted, or confirm the kill of a leader that was set for 130 s. At this size the tunnels delay the first packet between two machines, and three machines lacked some links.

## The slice on 800 machines, to its verdict

Seed 7202 on 6b514bc1, with five workers on each machine. One prepared command started all, from a compressed program, so the job began under three minutes after the machines were up.

It was `done` after 389 s with exactly 22,000,000 tasks and the right checksum, and its last table was freed 26 ms later. Six machines were destroyed, eight failed every task, and the first bank's leader was killed at 167 s.
30 workers were fenced, as many as those six machines had, and 3,957 tasks were requeued. That is 61% of the live slots.

| seconds | tasks a second, of 92,000 | |
|---|---|---|
| 0 to 9 | 0 | The root makes and saves two tables. |
| 10 to 86 | 83,000 to 91,000 | Its bush fills the slots. The deepest task gains 0.9 levels a second. |
| 86 to 327 | 23,000 to 83,000, and 55,000 on average | The chains release the work. The deepest gains 1.9. |
| 327 to 389 | 29,000 | The first chain has ended. |

| a chain's seconds | saving | queueing | making | working |
|---|---|---|---|---|
| 370 | 217 | 79 | 52 | 22 |
| 338 | 194 | 76 | 42 | 26 |
| 325 | 171 | 95 | 38 | 21 |
| 316 | 189 | 59 | 45 | 24 |

**Our guess that saves would be quicker on more machines was wrong.** A chain puts about 50 tables, so a save took about 4 s here too, though transfers should seldom meet. We did not trace them.
The tunnels' delay before a new peer's first packet, and hosts that share their links among our VMs, would both explain it.

For 95% every chain must end within 235 s. The slowest would need saves of 1.6 s, which is what plain TCP needs for one unsynced copy between the slower of these VMs.
No order of tasks can get there: with no queueing at all it takes 290 s, which is 77%.

## What is left to try

- A put that returns at once, while the first call that passes the table on waits for it. P5 holds, since a task is running. The root's two saves would overlap, which is worth about 2%.
- A bank that tells its workers which families are wide, so that the root's bush fills the gaps that the chains leave. By the chains' later pace that is worth up to 25 s of the quarter, and 40 of the slice.
- The root's table of 452 MB was fetched by all 118 machines, which is half of all fetches. A worker fetches at its second miss, however cheap the reads are.
