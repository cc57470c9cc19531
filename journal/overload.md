# Slowing down without collapse

## The problem, and how we knew

On 32 cores, 2,000 workers of 128 slots with tasks of 2 s stood still after 20 s, and did not recover. Thousands were fenced, half of those restarted, and 4,900 connections were opened a second.

`bench/wide.py` shows the same at an eighth of the size: 250 workers and 2 banks on 4 cores. The cores ran out as the job filled the slots. Within 40 s there were 226 to 304 fences,
222 to 276 restarts and up to 660 connections a second. So small a cluster recovered after that. Figures below are single runs on a shared VM, unless they are ranges.

## What fed on itself

Each of these answered a shortage of cores with more work.

| | what happened | now |
|---|---|---|
| doubt | A leader that was 300 ms late with a pong had each worker dial both followers. Its next word closed those links, and its next delay opened them again. | The links stay for 10 s after the last doubt. A new doubt costs a hello. |
| giving up | After 1.5 s of silence a caller dropped its link, and with it its way to renew the lease. The new one needed four round trips with the same slow machine. | The caller [asks its kernel](../crates/net/src/probe.rs). If the other kernel has acknowledged the pings, no new link could do better. |
| deafness | Both ends counted silence by the clock. A leader that had been without a core for 1.5 s closed every link as it read the ping that had waited there. | Each counts only the time in which it listened, and reads its sockets before it acts on a late timer. |
| a short lease | A worker's link was closed after 1.5 s, so a starved worker had to spend the last second of its lease on a handshake. | It lasts a whole lease. We first let only the fence close it, and a seed missed P5: a frame from before a pause of the leader renewed a dead lease. |
| elections | The consensus thread did the handshakes: 7% of all cores during the storm. | A thread of their own does. |
| loans | A task of 2 s outlasts every term, so each loan ended in a claim through the banks. When those were late, claims lapsed, and their tasks ran twice. | A worker whose runs mostly last 0.5 s or more lends nothing. |
| restarts | The lapsed runs slept on. Fifteen that were 2 s overdue restarted a worker of any width, and its own loans lapsed in turn. | An abandoned delay ends at once. Other runs must have wasted 2 s for each taken slot, or one of them 30 s. |
| the kernel's fairness | A leader needed a quarter of a core, and got as much as each of 60 workers. | `allback up` lowers its workers' priority where there are over four to a core. The bank's systemd unit has more weight. |

None of this touches what a fence is, so no safety rests on it. A dead worker is fenced as soon as before.

## Options that lost

- **A longer lease, or one that grows with the load.** It comes out of P5's 5 s, and leaves every loop above in place.
- **Doubting later after a false alarm.** A leader that is then really frozen would have its successor fence the workers that are slow to doubt.
- **Dialing a second link before closing the first.** The leader closes the old one as it admits the new, while the caller hears the old one and closes the new. And the handshake is the cost that we wanted to save.
- **`TCP_USER_TIMEOUT`.** It also ends a link whose peer has no room, which is just the slow leader with a large commit.

These were judged by reading, and not built. We did try to stop lending by the mean time of a run. That failed 18 stories, in which one long task has short children.

## What it gained

We measured in steps, and not each row above by itself. The rate can pass 100% while the longest tasks have yet to pile up.

| | of the slots | fences | restarts | a worker's µs for a run |
|---|---|---|---|---|
| 250 workers on 4 cores, before | 86%, after the storm | 226 to 304 | 222 to 276 | 230 |
| with the first four rows, no long loans, and at most 16 commits in the time of a run | 105% | 0 | 0 | 134 |
| the same, with 125 workers on one core | 60 to 100% | 52 | 1 | 129 |
| with the other rows too, of which we credit the priority | 104% | 0 | 0 | 88 |

100 provers that pass tables around on their bank's one core had 34 fences in 25 s. They had none in two runs, without any priority.

At full size, on a quiet VM of 32 cores:

| workers | cores | runs a second, of 128,000 | fences | µs for a run: banks; workers |
|---|---|---|---|---|
| 1,000 of 256 slots | 32 | 132,000; it was 90,000 | 0 | 46; 151 |
| 2,000 of 128 | 32, of which it used 29 | 131,000; it stood still | 0 | 37; 182 |
| 2,000 of 128, at nice 19 | 14 | 127,000 | **33** | 18; 90 |
| 2,000 of 128, at nice 17 | 10 | 109,000 | **59** | 13; 78 |

No worker restarted. With fewer cores each wake-up does more, which is why a run gets cheaper. **The fences of the last two rows are not explained,** nor why `status` gave no answer within 10 s there.
With 140 workers to a core, we guess that some went without one for a whole lease.

## What grew with the number of banks

- An idle bank repeated its load to every other ten times a second, because a bank that owed it tasks forgot its lack. That one now remembers, so only changes are sent. 16 idle banks went from 11,400 packets a second to 6,600,
  and from 0.47 cores to 0.43. Each pair still exchanges pings.
- A bank that lacks nothing tells four others of small changes in each 100 ms. A trickle of batches is acknowledged and trimmed in every second to fourth tick among over eight banks. Feeds keep their counts of workers. We did not measure these three.

## A frozen leader's neighbours

`bench/leader.py` freezes one of two leaders during `scatter`. The other bank's workers stopped for half a second too, in both of two faults: their bank sent half of all tasks to the frozen one for 0.7 s.
A bank that says nothing for 100 ms about 128 KiB of work now gets no keyed tasks until it speaks. A lower bar would cost quiet jobs their keys' workers at each slow sync.

The worst quarter second went from 0% of the rate to 35% in one fault, and **stayed at 0% in the other.** There the workers stopped at once, so we think that all the large tasks were at the frozen bank. Only a faster election, or a reserve of tasks at each bank, would help that.

## Idle workers

Each chore had a timer of its own, and Tokio's wheel wakes a thread twice for a timer of over 64 ms. Chores now run when the driver is awake anyway, and its own far deadlines use the kernel's timer.

| `bench/wake_ups.py`, with and without only this | wake-ups | µs |
|---|---|---|
| an idle second | 35 to 12.5 | 1,600 to 820 |
| a task of 43 ms | 6.3 to 4.9 | 388 to 369 |

The driver is at its floor of 5. The rest is the store, which probes its disk each second. On the quiet VM a task took 408 µs, where 83d1aa16 took 314 with a sixth fewer packets. We have not found which change in between costs that.

## A short job beside a flood

The outside check once saw a verdict take 6 s while the banks took in 800,000 tasks. We ran three `scatter` jobs on 8 workers and 2 banks that all had a part of one core. While the banks logged 1.9 million tasks, 13 jobs of one
task took 0.9 to 3.4 s from `submit` to the verdict. A leader's longest turn took 356 ms, and none took over 37 ms of a core. So its wait for a core can stretch each step tenfold. That may be the cause, but we did not reach 6 s.

The check saw it before jobs took turns to have their children placed. Since then the slowest verdict of its `stop-frontier` has taken 2.6 s, and 1.8 s on four cores that a compiler was using too. So it is no longer listed as a known issue.
