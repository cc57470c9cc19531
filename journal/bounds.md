# Shared bounds

A branch-and-bound search had nowhere to keep its best value. `cx.max` is unsigned, and no task can read it. `cx.kept` reaches one worker, and is wrong
besides: a run stores its value there and dies, the others prune by it, the rerun is pruned too, and the best answer is gone.

So the rule is that nobody sees a value before the result behind it is in the log of the job's home.

## When an offer leaves

| | |
|---|---|
| With its task's other effects | It would count exactly once, with no new rule. But a solver that runs for ten minutes and improves twenty times would tell nobody until the end, and nobody at all if its time limit or a cancel came first. |
| **At once** | Taking a minimum twice does no harm, so exactly-once buys nothing. The price is that a run which does not count may leave an offer, as it may leave a flush. |

An offer is a result with a name and a value on it. That way commits, returns of loans, parcels, the shares of its tables and the census all carry it without knowing,
and a task that makes none sends no byte more. It goes into the changes that its run belongs to. If that is a loan, the loan ends there and then, since only its owner has a share of the job.
If the branch is dropped, so is the offer, and then its run does not count either.

A worker drops an offer that is no better than one in the *same* changes, or than what home has said. It must not drop one for an offer in another
branch, which may be lost alone. That was the first design, and did not survive being written down.

## How it spreads

| | |
|---|---|
| Through the banks' logs, as a cancel does | One more round of Raft at every bank, for something that may be lost and repeated without harm. |
| From worker to worker | 4,000 workers need several rounds of gossip, and a second way to be correct. |
| **From leader to leader to worker, outside the logs** | Two messages after home's entry. Each link is told what has changed since it was last told, and a new link everything. |

Leaders tell at most every 20 ms, so a search that improves a thousand times a second costs each worker fifty small frames. A thread reads
its own copy, and checks one atomic counter to know that it is current.

The time from an offer until the *last* worker's task has read it:

| | |
|---|---|
| The simulator: 4,000 workers, 16 banks of three, up to 1 ms a trip and 5 ms a sync. One offer | 12 ms |
| The same, for the last of 39 offers that came 5 ms apart | 36 ms |
| The simulator's drawn worlds before their first fault: up to 6 busy workers, 10 ms a trip and 10 ms a sync, offers on loan and with unsaved tables. The worst of 20,000 seeds | 228 ms |
| 32 real workers and 2 banks on one 32-core machine, 20 offers | 6 to 12 ms |
| 200 real workers and 4 banks there | 15 to 33 ms |
| 500 real workers and 4 banks there | 111 ms to 1 s, median 391 ms: **over 250 ms** |

Other work kept that machine at a load of 90 to 125 meanwhile, and each worker's task woke every 2 ms to look. So the last row measures the wait for a core: the looking alone is 250,000 wake-ups a second.
With tasks that look every 50 ms, 500 workers and 4 banks on only four cores had each of 12 offers after 87 to 133 ms, that wait included. Looking every 2 ms, they got no verdict there within the test's limit.
`SPREAD="200 4 20" cargo test -p allback-cli --test end_to_end a_bound_reaches -- --nocapture` repeats it.

The simulator charges nothing for computing, and its 4,000 workers were not committing anything else. It has not been measured on 4,000 real workers.

## Priorities as floats

A label's priority has 32 bits, in every task that a bank keeps. Those cannot hold every 32-bit integer and the floats between them in one order, and Python programs
mix the two without a thought. So every priority is now rounded to a 32-bit float, whose bits are kept as an integer of the same order. Integers beyond 2^24 may
tie, which costs only a little order. 0 is still 0, and one byte in a message.
