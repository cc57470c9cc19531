# No task waits beside an idle slot

**The problem.** Two scenes stopped a job that could have ended.

- Eight tasks of ten minutes were on a worker of four slots. Eight more slots joined at another bank, and stayed idle.
- Three banks each had two provers' workers of 4 slots, and an idle worker of 256 slots that lacked their type. A job of 100 slot-seconds stayed in one bank, and took 14 s for 5.

**Cause.** Balancing goes by numbers alone, and is blind in two ways.
A worker sheds without knowing who takes the task, so that may come back, and [after three times it stays](bugs/task-shed-again-and-again.md) for good.
And a bank nets its spare tasks against its idle slots whatever their types, so it had none to give.
A task that is placed `Away` never went to its parent's worker either, even if only that was idle.

**How we knew that it was a whole kind.** No mode of the simulator has tasks of over a fraction of a second, so a stranded one always started soon anyway.
The new mode `--lulls` has tasks of up to 8 s, pools, two shapes, wide tasks and late machines. Its invariant is that no worker has room for 2 s while a task waits that it could run.
Without pairing, 17 of 60 seeds broke that.

## Options

| | |
|---|---|
| Let the three sheds lapse. | Not built. It mends the first scene only, and tasks would go round again while nobody has room. |
| A survey for each type. | Not built. Workers' types overlap, so a slot would count in several, and every load message would grow with the types. It leaves `Away` and the sheds as they are. |
| Idle banks announce their slots and types. | Not built. An idle cluster would talk in pairs all day. |
| **Keep balancing, and pair what it leaves.** | Chosen. It acts only once a slot has been idle, and tasks have waited, for 100 ms each. So it is silent where balancing works. |

A worker counts its waiting tasks by type in commits that are due anyway. Each tick the leader pairs those and its own queues with its idle slots.
It tells up to four banks that have long had idle slots of the rest, and those answer with openings: a type, a number and a worker.
Balancing has one change: in a mixed cluster, slots that stay idle and unfed while tasks wait no longer count against what a bank can spare.

The same counts give [the autoscalers' gauge](../docs/containers.md#autoscaling) the tasks in workers' queues. It had said 0 while 18 tasks of 30 waited.

## What failed

The first version sent one order to the place where the task was last seen. It failed 5 of 300 seeds, and the three that we traced were of tasks that never stood still:

- A light job's task went between a full worker and its bank every 50 ms, or every 5 ms if it was placed `Away`. The order always came to the other place, and no count had the task.
- A wide task that was placed `Away` was sent to its parent's worker, but the bank chose anew, and gave it back to the full one.

So an opening now stands at the bank for 200 ms, and takes a task that comes by. The leader looks at a worker's latest deliveries if its count is behind, and a wide task goes to the worker that is named.
All 300 seeds then passed, and the longest that a slot was idle beside a task fell from over 2 s to 0.46 s.

The invariant's first form took a slot for idle if it was empty at every look. That failed two seeds of `--hostile` and a story of a sick worker, whose tasks take no time: their workers began dozens of runs between two looks. Each such run now counts for a slot.

Pairing also took a bad task away from the busy worker at which its try was aimed, so that it ran 17 times in 25 s where no error counted. A task that keeps failing now stays.

The shift in timing showed an older bug. A bank whose every slot had an abandoned run said that it had no workers, and a job that was resumed just then lost its sticky keys there. It now says so only if no worker is well and staying.

We had also guessed wrong about our first two stories of pools. Both passed without pairing: there must be more idle slots of the other type than tasks that wait.

## Cost

`sim/examples/pairing.rs` has jobs like three benchmarks, on 16 workers in 4 banks. These are means of 24 seeds, without pairing and with it.

| | ms | turns of processes | log entries | loans | KiB on links |
|---|---|---|---|---|---|
| `search` | 947 → 945 | 37,282 → 37,381 | 4,475 → 4,526 | 4,189 → 4,175 | 1,343 → 1,344 |
| `scatter` | 812 → 811 | 8,072 → 8,068 | 1,091 → 1,083 | 480 → 480 | 1,186 → 1,186 |
| `chain` | 670 → 670 | 4,257 → 4,254 | 788 → 789 | 988 → 988 | 68 → 68 |

The search has 1% more entries, as it had in an earlier run of 8 seeds. We did not trace them. A tree of 2,048 tasks beside 384 idle slots of another pool takes 1.03 times its bound.

A count takes a look at each of a worker's tasks, at most every 50 ms and 10 µs for each task.

## Left

- The bank's common queue is not sorted by type, and an opening looks through 2,048 of its tasks. One beneath more of other types waits until those have gone (`known/banks/task_beneath_other_types.sh`). Sorting it whenever another bank lacks a type would cost the order of priorities among types, and was not tried.
- An idle slot says nothing of memory, so a task that needs some reserved is not paired.
- The invariant asks the worker and the bank which of their tasks may move. Only the stories check that from outside.

**Test.** `sim/tests/idle_slots.rs`, and the planted bug `placement/no-openings-for-other-banks`.

## A sticky task that had been let go

In seed 11777 a sticky task kept erring, and was so let go of its key. Its bank then lost its last worker. The task was counted as waiting and got an opening four times a second, but filling those passed over every sticky task. Now that asks whether it still sticks.
