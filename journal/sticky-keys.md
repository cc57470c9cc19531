# Keys that stick

## The problem

A Lean-style search has 16 environments, and 8 workers that can keep four each. Loading one takes 3 s, and each of 6,400 tactics 20 ms. The ideal is 22 s: two loads and 800 tactics on each worker.
With plain keys a twelfth of the work was done after 150 s, with 391 loads. A worker that loads looks backed up, so its tasks go to others, which then load too.

## Which worker has a key

The fullest worker sets the time, at 11 s for each key.

| | keys on the fullest of 8 | time |
|---|---|---|
| a hash, as plain keys and readers use (calculated) | about 4, and 5 or more in a third of the draws | 44 s; with 5 the cache thrashes |
| a hash with bounded loads | needs the number of keys in advance, and a table all the same | |
| **dealt in turn, and remembered** | 2 | **24.6 s** in [shipped Python](../bench/warm.py), **22.3 s** in [Rust](../bench/warm.rs) |

- **In turn, and not to whoever has fewest.** A bank cannot know that a key is dead. By counts, a newcomer would get all the keys of the next job.
- **A newcomer takes its share.** At first no key was to move unless its worker went. But a job that is submitted as its first worker starts would then stay there for ever.
- **The table has 65,536 places.** A cache of the latest keys would be smaller, but a job with more keys than it holds would lose all stickiness without a word. Keys that share a place only share a worker.
- **Banks are ranked by a hash.** One table at the job's home would be even across banks too, at the cost of a third log for each task.

## Where the tasks wait

Readers looked like the mechanism to share, but they lose their key once they are delivered. They overflow into the common queue, and after a fence they go by their table.
A sticky task keeps its key in its history, which other tasks do not pay for, and every way back to a bank ends in `place_here`. So retries, checkpoints, scopes, stops and suspensions needed no rule each.
Each worker has a ready queue of its own, which goes to disk and is cancelled like the others.

No sticky child stays with its parent or is lent. That would save a commit at each step, but workers would need the table, and one job's endless lines could starve another's.
With only one line for each key the search above also takes 25 s.
A step of a line of empty tasks takes 1.5 ms in Rust and 2.3 ms in Python, where a plain one takes 0.1 ms. One bank passes 240,000 sticky tasks a second.
All are single runs of the dev profile, on four cores of a busy machine.

A spawn is no larger on the wire. A continuation has one byte more, and each delivery one less.

## What else would have moved keys

- **No demand is no sign of leaving.** A one-slot worker has none while a cancelled run lingers. A commit now says whether its worker drains.
- **A worker with heavy keys looks slow,** and so would each that took them over. Sticky runs count as successes, but their times are not compared.
- **Retries go elsewhere by design,** since only a success elsewhere shows that a worker is sick. A sticky task first gets two more tries at home, which weigh nothing against it.

## What a worker may hold

A worker's tasks cannot go to disk, so a bank gives it only so many bytes. Sticky tasks keep to that too, but for a job that has fewer tasks there than the worker has slots. A wide sticky task never moves for free slots elsewhere.

## A wrong guess

Moving a key's queue at the bank seemed enough for a newcomer. But after a tiny first task a worker asks for 4,096 more, and in the simulator the newcomer got none of 400.
Now a worker that hears of a newcomer gives its waiting sticky tasks back, and the bank sorts them again.

## A retiring bank left tasks behind

Two random seeds hung, each after a retirement. A bank began to send its accounts once the queues that it drains were empty and no chore was due.
That had covered every task, since a displaced queue always makes a chore due. But sticky tasks that are moving wait while their job's channel is full, and their chore is not due then.
They ended with the bank, and so did their credit: the job never got a verdict.

Draining those queues too would have mended this one list. Instead the hand-over now asks what it needs to know: no account leaves while any task waits, in whichever queue.

## Where keys met other jobs

Both of these showed on real processes, with small jobs beside a huge one.

**A bad task was tried for ever.** After three errors a task's tries are aimed at other workers, and an error counts only there. But it kept its key, so each way into the bank's placement sent it back.
One such way had been given an exception. A pass to a kept slot was the next: a capped job had not failed after 60 s on any of three clusters, and without the key it took 4 to 12 s.
Now a task whose tries are aimed does not stick at all, and the exception is gone. The same job fails in 9 s.

**One job's backlog shut the others out.** A worker got no sticky task while it had as many as it wanted, and after tiny tasks it may have taken thousands of long ones.
Three empty tasks of another job waited 28 s in the simulator, and five took 25 s on real processes. Having the worker give its backlog back would need a new message.
Instead any job with fewer tasks there than the worker has slots gets more, and the worker's own shares do the rest. The story now takes under 2 s, and the real job 3 s.
