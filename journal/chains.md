# Recognising chains

All of this has been replaced by [loans](loans.md), which need no guess at what is a chain.

## The problem, and how we knew

The main job was [bound by its four chains](critical-path.md): 28 ms a level, of which the task is 10. We timed every step of a chain
(`lab/chains/trace.patch`). On 1,000 workers of 8 slots (25 three-core VMs) with 5 banks and a chain that nothing
favours, a step that stayed on its worker waited 11 ms to start, a keyed one took 26 ms where the idle fleet took 5, and a `put` 46 ms where it took 22. Every batch that saves the banks a packet
costs the chain a wait, and only one task in ten thousand is in a hurry.

## Which tasks are in a hurry?

| option | |
|---|---|
| The program says so, with a priority | It can already. But a prover does not know which goal is the deep one, and the benchmark would only have helped itself. |
| The deepest | Wrong: a chain's side branches are soon deeper than it is. |
| Nobody waits: no pacing | Gains 9% at 1,000 workers, for half as many commits again ([pacing](pacing.md)). |
| **A line that is always the last child, or always the first** | A loop spawns its next step from the same line each time. It costs a byte a task. |

So each task has a *streak*. With 24 it is a chain's step: its commit, its batch to the other bank and its
delivery all go at once. This is a guess from the order of spawning, and **it does nothing for a chain whose next step is any of the
children**. `search --shuffle` is that case, and we report it beside the other.

## What each part gave

Ten million tasks of 10 ms, 1,000 deep, with 6,000 tables, on that fleet. Times include the start and the tail. On that fleet
we ran an earlier form, with one threshold of 12 for both uses of the streak.

| | ms a level |
|---|---|
| before | 29.8, 29.9 |
| chains go first, and skip the batches | 26.2, 26.1, 25.6 |
| and their banks are hushed (below) | 25.1, 24.2 |
| `--shuffle`, which is never recognised | 32.6, 32.4 (not run on the code before) |

**We had expected 13 ms.** The chain no longer waited for any batch of ours, and a hop still took 23 ms. It waited behind everyone else's
packets: under load a bare round trip to a leader's machine took 2 to 3 ms instead of 1, each log was always in a sync, and a hop needs two
rounds of Raft. So a bank that has just seen a chain tells its workers to commit *other* tasks less often. Six million tasks, 600 deep:

| µs of the bank for each commit | 100 | 160 | 200 |
|---|---|---|---|
| a recognised chain: ms a level; a hop | 22.1; 29 | 19.0; 19 | 18.5; 17 |
| `--shuffle`: ms a level | 31.7 | 34.7 | 36.3 |
| tasks logged | 70% | 60% | 56% |

That is a real trade-off, so the slower pace (170) holds only for two seconds after a chain's step. A wide job did not notice: 682 and 705
thousand tasks a second, against 698.

One machine has the same trouble, since eight workers keep a log busy all by themselves. There the hush is a floor. On 16 cores, medians of three runs:

| least time between commits | none | 4 ms | **8 ms** | 16 ms |
|---|---|---|---|---|
| 400,000 tasks of 0.1 ms, 1,000 deep: seconds; µs of CPU a task | 2.16; 46 | 1.84; 39 | 1.76; 33 | 1.81; 30 |
| 1.2 million of 1 ms, 800 deep | 2.77; 24 | 2.64; 22 | 2.37; 20 | 2.50; 18 |
| 4 million of 0.01 ms, 800 deep | 3.33; 10 | 3.27; 10 | 3.34; 10 | 3.19; 9 |
| 1.5 million of 1 ms, 100 deep | 1.58; 13 | 1.52; 13 | 1.45; 12 | 1.57; 12 |

**A chain must be served before it is sure.** At the start of the main job, the chains used to starve for 170 s behind deeper bushes, and
they would not live to a streak of 24. So a streak of 4 goes first in a queue. On one machine that gained nothing, and was up to 15% slower in
some runs. On 4,000 workers it worked only in part: the chains went on while up to 600,000 tasks waited at the banks, and stood still for 25 s while up to two
million did. Probably the bank of the hottest key had passed the 262,144 at which a chain loses its lead.

**A put** was two rounds of Raft, with the copies between them. The second only recorded the copies, and a task's reference can leave its
worker only in a commit. So the record now travels in that commit. It had taken 9 ms of about 50 (medians); we did not time this change alone.

**On 4,000 workers** all of it together took a search from 761 to 982 thousand tasks a second, [on the same machines](earlier-fleets.md), one run
each. Side work waits longer and keeps its tables, which is probably why, in an hour of steady load, workers had 35 MB on disk where they had had 16.

## Wrong guesses

- *More log entries in flight.* Eight instead of three: 28.0 ms a level against 27.2. Two were no better.
- *TCP's pacing.* The VMs use BBR, but its rate on these links was gigabits a second.
- *It would help one machine as much.* Before the floor, recognising chains gained 0 to 12% there, within the spread on three searches of four.

## What is left

A hop is still two rounds of Raft and three trips, and a put of 250 KB spends 30 ms on new connections and syncs. With tables of real size
those milliseconds would not matter, so we left them. A worker could also start a keyed task before the second bank has logged it. By our
estimate that hides 2 ms a level, and it needs tasks that run without a share, so we did not build it.
