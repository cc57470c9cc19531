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
| a short lease | A worker's link was closed after 1.5 s, so a starved worker had to spend the last second of its lease on a handshake. | Only the fence closes it. |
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
