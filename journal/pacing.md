# Pacing commits, and how large a bank should be

## The problem, and how we knew

On 16 VMs with 400 workers and 2 banks, a leader's two cores were 75% busy at 200,000 tasks a second, and most of that was
the kernel and the VMs' network tunnels, not the bank. A packet costs far more than a task. So what limits a bank is how
often it talks, and what talking less costs is the time that a keyed task waits to move.

## What we built

- A bank allows itself one commit per 100 µs, and tells each worker its part: 200 workers, 20 ms each. Quiet time is saved
  up, so a rare commit goes at once. That is why a hop takes 5 ms on the idle fleet and 34 ms on the busy one.
- **Deliveries are paced too.** We forgot those at first: every log entry sent a packet to each worker that had a new keyed
  task, and a worker's driver thread used 45 µs a task in waking for them. Now they ride with receipts, or go at twice
  the commit rate.
- A `put`, `flush` or request has a pace of its own, since a task is blocked on it and they are rare.
- Batches between banks are paced per lane: 250 µs each for tasks, 4 ms each for credit.

## Paced or not

`search` with 10 ms tasks on 1,000 workers of 8 slots (25 three-core VMs) and 5 banks, two runs each, side by side on
separate machines. *Wide* is 12.5 million tasks at depth 200, which the slots bound; *deep* is 4 million at depth 600,
which the chains bound.

| | wide, thousand tasks/s | deep | commits, wide |
|---|---|---|---|
| paced | 685, 711 | 301, 322 | 1.03, 1.00 million |
| unpaced (`lab/scheduling`) | 707, 690 | 340, 347 | 1.49, 1.51 million |

So at this size pacing saves a third of the commits and costs a deep job 9%. We had expected an unpaced bank to collapse.
It does not, because a worker has one commit in flight, and so slows down with its bank. We keep the pace because it leaves
the leader slack for a fence, a snapshot or a neighbour on its machine, and that is a judgement: we did not run 4,000 workers
unpaced. Later we let [chains skip the pace](chains.md), and found that the rest should then be paced more, not less. Four times the
pace was worse on one machine: 42, 56 and 66 thousand tasks a second against 58, 69 and 66.

## Bank size

The same 1,000 workers and the same two jobs.

| workers a bank | pace | wide, thousand tasks/s | deep | logged, wide | credit messages, wide |
|---|---|---|---|---|---|
| 500 | 50 ms | 661, 706 | 279 | 53% | 8,700 |
| 200 | 20 ms | 697, 713 | 337 | 73% | 21,700 |
| 100 | 10 ms | 683, 706 | 316 | 83% | 53,600 |

Size hardly matters to a wide job: even 500 workers a bank kept up, by logging less. A deep job pays for a large bank in
pace. With small ones more hops cross banks, which takes a second round of Raft, and it gained nothing (one run each).
We use 200.
