# One scheduler, outside the safety code

## The problem, and how we knew

Decisions about order, placement and pace were spread through the code that keeps counts exact, so each new rule was a risk to safety, and none could be tried alone.
The customer's slice made 0.85 commits a task, and needed ten machines for its banks.

They are now in [`crates/sched`](../crates/sched), which sees labels, counts and times. The proof that no promise rests on a worker's policy is `allback-sim --dice`, which runs every check
with one that tosses coins. A leader's balancing and mixing are pure functions there too, but the dice do not replace those.

We measured in two ways. `cargo run --release -p allback-sim --example schedule` draws programs without tables, and times them in the simulator. That has no noise, but processors are free in it,
so it flatters rules that send more. The other way was the slice itself with small tables, on 4,000 one-slot workers on 16 four-core VMs, with all banks on three more.

## When a task moves

The mean time over the bound, of 48 simulated programs. These are the seeds that we tuned on.

| | 8 workers of 8 slots | 32 of 8 | 96 of 1 |
|---|---|---|---|
| the old rules | 1.15 | 1.23 | 1.56 |
| workers report their true load, with borrowed tasks and without lent ones, and commit in batches | 1.13 | 1.24 | 1.51 |
| "idle" counts slots without a task, and not slots less tasks | 1.13 | 1.18 | 1.41 |
| a loan may be passed on twice | 1.12 | 1.19 | 1.35 |
| **one rule:** move if the wait here, times the chance of an idle slot, exceeds the cost | **1.11** | **1.19** | **1.30** |

The old measure of idleness was zero as soon as the cluster had as many tasks as slots, wherever they were. That is just when moving them matters most.
The one rule replaced a threshold on idleness and two on the length of a queue. The worst programs, at about 2.5, have tasks of a quarter of a millisecond and a scope for each bush.

No gain, and left out: a faster pace of loans; shedding the deepest tasks of a short queue; delaying a commit by the cluster's mean queue instead of the worker's own.

## Why 4,000 slots stood idle

With 43 ms tasks the slots allow 93,000 a second. One run each.

| | banks | tasks a second, once the lines carry the job | commits a task |
|---|---|---|---|
| batches of eight tasks to a commit | 20 | 76,000 | 0.27 |
| the same | 8 | 88,000 | 0.25 |
| and queues levelled to the mean, not to half of it; a hot key's overflow to whoever has least; shallowest first up to 64 tasks; sheds that wait for the next commit | 8 | **92,000** | **0.17** |

**Our first guess was that the lines were too slow to feed the slots.** A simulation of 1,000 workers kept 98% or more busy, and so told us nothing. On the VMs, 30,000 tasks were on the books while 700 slots had none.
The overflow of a hot key stayed within its bank, which had 7,000 tasks where most had 800. The others did not ask for more, since they were at their target: half of the mean queue, by a count that was
up to 400 ms old. Meanwhile a line's step that fell into one of the long queues waited there for up to 12 s.

We changed four things at once in the last row, and do not know how much each gave. With 20 banks that run did not finish in its time, because joining took most of a minute.
With 8, the banks' three machines were at 67 to 76% CPU, tunnels included. Each pair of banks costs entries in both logs, so few large banks are cheaper than many small ones.

## Lines that stand still while the slots are full

A line's step cannot be told from its siblings: a random descent from either ends after about ten steps. In the slice the lines were still about 40 deep after a minute, level with the root's bush.
No order by depth or by time on the path can cure that, since for its first 20 levels a line is *shallower* than the bush beside it. Only its ancestry differs.

So a label has one more byte, its **family**: the first four bits of its path from the root. Families take turns on a worker, and one that has few tasks there is lent to busy workers, as a line that is far ahead already was.

`search --blocking --shuffle` with tasks of 10 ms on one-slot workers. The root's bush is a quarter of the tasks.

| | depth after 5, 10 and 15 s: 200 workers, 8 quiet cores, one run | seconds for 100,000 tasks, 1,000 deep: 48 workers, a busy machine, two seeds |
|---|---|---|
| before | 27, 28, 33 | 28.9, 29.9 |
| families take turns | 26, 36, 41 | 29.3, 27.2 |
| **and narrow ones are lent** | **38, 63, 85** | **26.8, 27.0** |

Turns alone were our first guess, and did little: a line's bushes stayed on the few workers where they began, and the next step waited among them. The lines now go on, but at about a third of the pace that their
work would allow, since each step waits for a slot. A line that begins deep inside a wide subtree gains nothing. In four simulated programs with a wide bush, the median only went from 1.45 to 1.41 times the bound.

## Against 7fccaff

Commit b1c94d6 on 16 cores of a quiet VM, in turns. Every run is listed. The two searches ran at the same time, on 16 cores each.

| | 7fccaff | now |
|---|---|---|
| `uts` T1L, millions a second | 87, 90, 88, 89, 92, 93 | 84, 84, 88, 77, 79, 80 |
| `chain`, thousands a second | 11.3, 9.8, 10.9 | 14.1, 14.2, 14.5 |
| `scatter` | 668, 677, 654 | 631, 652, 626 |
| `positions --ply 10` | 504, 522, 516 | 508, 510, 503 |
| `search --blocking`, 1.5 million tasks of 0.5 ms | 188, 208, 243 | 221, 213, 233 |
| the same with 200,000 of 10 ms on 200 workers: µs of CPU a task | 161, 140, 153 | 165, 146, 123 |

So `scatter` is 5% slower, and we have not found why. The last row's cores were full, and it does not show the gain that [a slower search](threads.md) did.

`uts` is a tenth slower. It now moves 11,000 to 17,000 tasks where it moved 3,000, since the one rule lends tiny ones too, and the runs that moved most were the slowest. But that is only part of it: with such loans
forbidden it moved 3,000 again, and still ran at 86 to 95 million against 92 to 104, in eight turns. We tried that on nothing else, and left it out. In one profile of each, the runner's own loop had half as many samples again as before.

The blocking `search` is bound by its cores, and the kernel has half of their busy time, mostly to switch between sleeping threads. No function of ours has over 2%. Longer terms for loans, fewer loans, and a longer time between commits each
changed it by no more than the runs differed (3.7 to 4.2 s for a million tasks). 1.5 times `baseline` would leave all else almost nothing beside those switches.

## What it cost

- A crash wastes up to 400 ms of finished runs, where it was 20 to 100.
- There are 43 constants in `tuning.rs`, where we aimed for 30, and only some have a measurement beside them.

## A bug on the way

For an hour nothing paced the commits at all: a merge had dropped the two lines that record one, and every test passed. `sim/tests/pace.rs` now fails without them.

## Its rules in full

None of this is a promise: it decides how soon a task runs, never whether. A running task is never
interrupted, so a job of hour-long tasks keeps its slots until they end.

**Between jobs** of one [owner](owners.md) and weight. A free slot goes to the job that has the fewest of that worker's slots, and among
equals to the one that has had the least time there. So jobs share time, not numbers of tasks. All
jobs weigh the same, and a job's scopes get no turns of their own. A worker that has tasks of more
than 32 jobs takes them in turn, a task each. The order among equals differs from one worker to the next, and with each restart.

**Within a job.** The highest `Task::priority` runs first. `Task::float_priority` gives a float instead, and Python and provers take either. All are compared as 32-bit floats, so integers beyond 16,777,216 may tie, and NaN is 0. Children do not inherit a priority. Among equals it depends on how many wait
on that worker. In a long queue the deepest goes first, which keeps the frontier small. In a short one, of up to two tasks for each slot, or up to 64 unless they take only microseconds, the shallowest does, since a job takes as
long as its longest line, and that falls behind its own side branches as soon as it has had to wait once. Idle workers are given the
shallowest tasks of the highest priority.

**A deep line beside a wide part of its job.** Tasks that are at least 16 levels and a quarter of their depth shallower than a line do not count as its queue. So the line
runs as if the cluster were idle, and the wide part fills the slots that it leaves. Until a line has got that far ahead, its **family** tells it from the rest: a job's
first forks divide it into up to 16 of those, and they take turns on every worker. A family that has few tasks there spreads to other workers even if they are busy.

**Moving.** A child that is keyed, or that would wait while slots elsewhere are idle, is [lent](../docs/loans.md) straight to another worker of its bank. One whose key maps to another bank goes through the log.
One that is placed `Away` waits for another worker than its parent's, even while that one is idle, unless its bank has no other.

**While every slot is busy, a long line still goes on,** at a third to a half of its best pace. Each step waits for a slot, and cannot be told from its own side branches.
A line that begins deep inside a wide subtree has that subtree's family, and waits with it. If you know which child continues a line, give it a priority.

**Tasks that map a large table.** A keyed task that carries a table of 3 MB or more goes to its key's worker unless that has [16,384 such tasks](../docs/limits.md)
already, and stays if tasks of its job and type turn out to `map` such tables. Tasks that only pass the reference on, or `read` parts, are
ordinary keyed tasks again after a few runs. When others are short of work, the key's worker deals its readers out:

- not while it is only waiting for their bytes, and not if it starts more than 20,000 of them a second, which is more than moving them would;
- first to the workers that share its [cache](../docs/tables.md#the-cache);
- to one more worker elsewhere for each time that the waiting work would outlast a fetch. A fetch is taken to cost what it did there, and at
  least a second for 150 MB. Everyone who deals out one table's readers picks the same workers, so each fetches it once.

**Between workers.** Every 50 ms or so, or up to 400 ms while it runs slow tasks of one job and one priority, a busy worker tells its bank what waits on it. If it lacks tasks
of a job of which another worker has plenty, or another has tasks of a higher priority, some are passed
to it, even if they were keyed, unless they map a large table. With one job and one priority, nothing is ever passed.

While tasks of different priorities wait on a worker, it commits as often as its bank allows, and is stocked for only two such intervals. A bank allows each worker
a commit every 0.25 ms times their number, so a best-first search on many workers keeps its order better with more banks: give it one for every 32.

So the order across the cluster is approximate: a good task may wait about 150 ms for its own worker
while others run worse ones, and a new job or a batch of good tasks takes a few rounds to reach every
worker. Each round reaches one other bank from each bank.
