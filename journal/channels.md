# Sharing a channel: turns and the throttle

**Two problems, found by an outside check.** After a cut between banks, a job of 30 tasks had its verdict 9.8 s after the heal, behind 720 MB of three other
jobs' results. And with the first bank down, tasks that called `wait_for` grew another bank's replicas by 20 MB a second, without end. They have one cause. An outbox was one
queue, numbered as it filled, which knew neither whose work it held nor how much.

## Turns

| option | |
|---|---|
| A third lane, for results. | It cures that one case. A small job's result would still wait behind large results, and its tasks behind a flood of tasks or goals. Not built. |
| A lane for each job. | Lanes are numbered, acknowledged, checksummed and marked by a census. All of that would come and go with jobs. Not built. |
| A lane for the jobs that have much waiting. | A job that changes lanes overtakes itself, and a wait must come before its continuation. Not built. |
| **Decide the order late.** | Only a window of up to 4 MiB is sealed into batches. The rest waits in [a queue for each job](../crates/bank/src/bank/exchange/job_queues.rs), and each trim lets in 64 KiB of every job in turn. |

The last changes nothing on the wire or at the receiver, and costs nothing while the window has room. A small job waits for one window, which is 70 ms at 500 Mbit/s, and for one
turn of each other job. A scope's parcel does not name its job, so the bank notes that from the tasks that finish in the same commit. Otherwise a job with 10,000 scopes would have 10,000 turns.

The order of a wait and its continuation has a test of its own, in `channel.rs`. The seeds do not guard it: with continuations put in another queue, 3,000 of them passed.

## The throttle

A commit is never refused, so the only way to have less in an outbox is to run fewer of the tasks that fill it. [Windows](window.md) now do that. At first, past 32 MiB, a job that has more than an equal
part is throttled. Its workers hand its waiting tasks to the bank, and its new children too, and the bank hands out none.

- **Why not leave them waiting on the workers?** They would count as held, so the bank would give those workers nothing else to do. In the surplus they can also go to disk.
- **Why not fail the job,** as the limit on the frontier does? A fault may cost time, but never the verdict.
- **It replaced a rule for goals alone,** which held back every job's goals once 16 MiB of anyone's work waited for an owner.
- **Counts and returned credit** for a bank that cannot be reached [go on adding up](../crates/bank/src/bank/exchange/sums.rs), instead of making a batch every 4 ms.

## What was measured

In the simulator, on links of 4 MB/s with a window of 256 KiB. "Before" is the same code with a window that never fills.

| [story](../sim/tests/channels.rs) | before | after |
|---|---|---|
| a small job's verdict after the heal, behind 36 MB of results | 9.1 s | under 2.5 s |
| the same behind goals | 9.1 s | under 2.5 s |
| a bank's books, 10 s after the first bank has died under a line that emits 2 MB/s | 20 MB | under 4 MiB, and 50 KB more at most in the next 10 s |

On real processes, with the black-box check: one run each, on 8 cores of a shared machine.

| scenario | 7fccaff | after |
|---|---|---|
| `floods-cut`: a cut of 15 s, links of 500 Mbit/s, four jobs of 160 MiB | short jobs were stuck for 20 s | the slowest verdict took 3.2 s |
| `floods-outage`: the most that a replica grew in 20 s without the first bank | 153 MiB, which is about all that the jobs had | it had not grown |
| `hostile-faults`, seed 7301: the slowest verdict | 8.2 s, at 0d33f31 | 0.67 s |

## A job's own results

**The problem.** With turns, a verdict still waited for its own job's results: 20 s after one run that emitted 40 MB on a simulated link of 4 MB/s, and 28 s on real processes. The throttle
could not help. It let 32 MiB queue up whatever the link, and did nothing about a run that had begun.

| option | |
|---|---|
| Announce the verdict, and let the results follow. | A cut or a write-off would then leave a job done whose results cannot be read, against P6. Not built. |
| Throttle by what the link has lately carried. | Enough for many small runs. One run's results still set out only at its end. Built, as one half. |
| Have `emit` wait for room, and send nothing before the run's end. | A run with more than the link carries in 5 s would still be late. Not built. |
| **Send results ahead, and have `emit` wait until they fit in the channel.** | Chosen. The wait moves into the run, where the promise allows it. |

Such results [wait at the first bank](../crates/bank/src/bank/accounts/early_results.rs) for word of how their run has ended. They count only if a commit confirms them, because a task also finishes when its run is replaced
for lack of time. That word holds a share: otherwise a write-off could lose it and leave the job done without them. A run sends ahead at 64 KiB, and then at a quarter of what it has sent, up to 512 KiB.
The cost is a round trip to the bank for each of those. At first a run left its slot for each, and on a busy worker then waited a second to get one back. Now it leaves only after 250 ms.

| after the last task | before | after |
|---|---|---|
| simulated, 4 MB/s: one run of 40 MB | 20.1 s | under 4 s |
| 800 runs of 50 KB | 5.4 s | under 4 s |
| three runs of 12 MB, after a cut | 11.6 s | under 4 s |
| the black-box check's `tail-results`: two runs of 80 MiB, replicas that send 200 Mbit/s (one run each, on a busy machine) | 28.3 s | under 0.4 s |

**Children had the same fault.** None starts until the bank has all, and [ten million](fan-out.md) took 5 s to stage after their parent had returned. So they go ahead too, [512 KiB at a time](bugs/slow-link-between-replicas.md#a-large-child), and wait at the worker's own bank. So do [the members of a scope](bugs/huge-scope.md).

## What is left

- **Some bytes can always be on their way.** For a job's results that is now [about two seconds' worth](bugs/results-on-a-slow-link.md). But it is 1 MiB [after an outage](bugs/results-on-a-slow-link.md#after-an-outage),
  and up to 4 MiB for each run whose results are for a scope.
- **A removal's mark** must follow all that was sent before it. So it seals all that is queued, and what comes just after it waits behind that.
- **News of jobs** for a bank that is down still piles up, at some tens of bytes a job. [That of scopes](bugs/cancellations-piled-up.md) does not.
