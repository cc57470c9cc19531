# The main job is bound by its chains

## The problem, and how we knew

On 4,000 workers of 8 slots, with 10 ms tasks, a search of depth 200 ran at 3.0 million tasks a second, 94% of what the
slots allow. One shaped like the main job, with 40,000 tasks to each level, ran at 0.9 million with most of the slots empty.
Its depth grew by one level every 30 ms. With 50,000 levels, that pace is the whole run, however many machines there are. A
level should take 10 ms and a bit; on the idle fleet it took 14.

## What we tried

Each row is one run on 4,000 workers. Times include the start and the tail of a short run, so only differences count.

| guess | experiment | ms a level | |
|---|---|---|---|
| | 16 million tasks, depth 400, 2 tables | 35.0 | |
| chains wait for a free slot | 32 slots instead of 8 | 35.0 | wrong |
| chains wait for their `put`s | 2,400 tables instead of 2 | 34.0 | wrong |
| pauses end late | mean time slept, from the meters: 10.2 ms | | wrong |
| it is all keyed hops | no keyed spawns at all (depth 200) | 28.0 | partly |
| chains queue behind hot keys; idle commits use up the pace | spill to idle workers sooner; free lazy commits; 100 µs for 125 (depth 600) | 37.0 | no gain seen |
| **chains wait behind their own side branches** | the last child takes over its parent's slot (depth 600) | 32.9 | right |

The run without keys gave it away: 11% of tasks still moved. A worker runs its deepest task first and sheds its shallowest.
A chain's side branches soon get deeper than the chain, so the chain's next task was the last to be run and the first to
be given away, at step after step. Now a task's last child starts at once in the slot that its parent left, as in Go's
and Tokio's schedulers. In the steady part of the run a level went from 30 ms to 25, and the rate from 0.93 to 1.14 million.

It helps because `search` spawns its chain's next task last. A program that spawns it first gains nothing, and should give
it a priority. On 200 workers on one machine, `lab/scheduling/deepest-first.patch` showed no clear difference.

We kept the changes that showed no gain, since each removes a wait that we could see in the code, but we have no figure
that supports them.

## Dead workers

With a machine killed every 5 s, half a percent of the workers are dead but not yet fenced at any moment, and a chain
that is keyed to one waits for the lease. By our estimate that would have cost 7%. So a worker whose link closes, or that
misses two pings, gets no new tasks from then on; it keeps those it has until it is fenced. We did not run without this.

## What was left

This was the state before we [recognised chains](chains.md).

In the main run a level took 28 ms: 10 for the task, and most of the rest in the 30% of steps that are keyed. Under load a hop
takes 34 ms, against 5 on the idle fleet, because the chain's worker is busy with a side branch and has used up its
[pace](pacing.md).

And for the first 170 s the chains hardly moved at all. The quarter of the tree that grows from the root is deeper than they
are at that point, so it had every slot. That is a tenth of the run, and no rule that knows only depths can fix it.

The design that avoids the problem is to let a keyed child start before its parent's commit is durable, as local children
do. A hop would then cost one network trip. But a lost commit would have to undo work on other workers, and a fence
would no longer be one entry in one log. We did not build it.

## A queue of three was a long queue

The customer's job, with one slot a worker and tables of their real size, ran at 93% of its slots once the root's bushes were done. We suspected the tables. But two thousand tasks were waiting
while workers idled, and the chains set the pace: they must go a level every 330 ms to feed the fleet, and a chain that puts a table stands still for seconds.

A worker takes the shallowest task only from a short queue, which meant two tasks for each slot. With one slot, any task with three children made a long one. The chain's next step then waited under its siblings' whole
subtrees until some worker had run dry and stolen it. So the chains only moved as fast as workers fell idle.

Now up to 16 tasks are a short queue, however few the slots. The chain waits its turn as in a line, and the queues stay full.

| a short queue is up to | 2 | 8 | 16 | 16, and workers are fed earlier |
|---|---|---|---|---|
| 160 workers on one overloaded machine, chains 1.4 times as long: time on first runs, two seeds | 77, 75% | 80, 82% | 81, 81% | 83, 82% |
| 400 workers on ten VMs, real sizes, two banks: slots busy in the last five steps of 10 s | 95, 98, 93, 93, 93% | | 99, 94, 98, 97, 99% | |

On 80 machines the job went from 93.4% to [96.6%](earlier-fleets.md#saving-and-repair). The two runs of the second row were on different VMs, the later one on the slower. Feeding earlier was within the noise, and is not in. `uts` took 13% more CPU with the longer queue, in three runs of three, so tiny tasks keep the old rule.
A `search` of 0.1 ms tasks on two slots did not change.
