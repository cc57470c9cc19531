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

Not cured. A line's step cannot be told from its siblings: a random descent from either ends after about ten steps. Shallowest first keeps all lines level with their bushes, and costs nothing
as long as the slots stay full. In the slice the lines were still about 40 deep after a minute, and the slots were full.

## What it cost

- `uts` T1L fell from 92, 95 and 86 million tasks a second to 84, 84 and 80, on 16 cores in turns. We have not found why. `scatter`, `positions`, `chain` and the blocking `search` did not change.
- A crash wastes up to 400 ms of finished runs, where it was 20 to 100.
- There are 42 constants in `tuning.rs`, where we aimed for 30, and only some have a measurement beside them.

## A bug on the way

For an hour nothing paced the commits at all: a merge had dropped the two lines that record one, and every test passed. `sim/tests/pace.rs` now fails without them.
