# A fleet that starts at once

## The problem, and how we knew

After a power loss of 4,020 workers and 16 banks on separate machines, [most workers joined bank 0](bugs/restarted-fleet-crowded-into-one-bank.md), which fenced them for minutes. Before that, they [kept the replicas apart](bugs/waiting-workers-kept-replicas-apart.md) for 6 to 12 s.
We want the first task within 5 s, 90% of the rate within 15 s, and no healthy worker fenced.

Nearly every step of a start went through the two banks of `--join`, and each answered slowness with more calls.

| | what happened | now |
|---|---|---|
| the way | Every worker asked the first bank, which knew of no other that traded. | A worker notes its bank in its folder, and calls only that. |
| revocations | Every worker asked the first bank, or else every other. | Its own bank asks, once for all that are waiting. |
| referrals | The bank that was up first got all. | It gets its share, or twice that if it is not in doubt. The rest wait on their links, and get four places a second. |
| joins | All were proposed at once. | 256 are, and then 32 for each tick that comes on time, or one for a late one. |
| handshakes | Replicas queued behind workers, and all were served side by side. | Workers and clients take turns on a thread of their own. One that has hung up, or has waited 3.5 s, costs no handshake. |
| dials | Each address was dialed five times a second, and probed too. | A caller without a lease backs off at random. Only silent addresses are probed, ever more seldom. |
| second lines | A worker without a lease called the first bank after 3 s. | While replicas of its own bank are there, it first waits 4 to 8 s. |
| unread links | Tokio let 61 links read between two of the leader's turns, so the rest passed for silent. | All read. While callers wait for handshakes, a worker without a link loses no lease, for up to 10 s. |
| moves | A move needed the first bank, which was the crowded one. | The order has the addresses. |

## Options that lost

These were judged by reading.

- **A port of their own for replicas.** Every address, firewall and guide would change. The plain hello already says who calls, and TLS then checks that.
- **A fixed number of handshakes at once.** A few callers that are starved or far away would hold every place.
- **Backing off with a lease.** After an election all of a bank's workers must be back in 1.8 s. They are at most that bank's own.
- **A fixed limit for each bank,** or [slow growth alone](unreleased/swamped-first-bank.md). One bank must be able to take all, and growth only puts the crowd off if the others come half a minute later.
- **Trusting the own bank's list of revocations.** It may have been cut off since before the last one.

## What we got wrong

At first a worker kept its second lines while it waited for its own bank's leader. With 15 addresses each, 1,200 workers made about 33,000 connections where 7,200 would do, and 13 were fenced.
Dropping those lines at the first sign of their own bank halved that, and one was fenced. That sign is now the plain hello, and the worker then joins by one handshake instead of three.

## What it gained

Single runs on five cores of a busy machine, with 1,200 workers, TLS and tasks of 1 s. The six replicas of `--join` share one core. The old build was optimised. The new one was not, and fills all five cores even without a fault.

| | bb87b84a | now |
|---|---|---|
| the first task, with 2 banks | 15.7 s | 6.7 s, which **misses 5 s** |
| the rate from 12 s on, with 8 banks | 19% | 78 to 85%, and 88% after 8 s |
| workers at each bank | most at bank 0 | 149 to 156 |
| healthy workers fenced | 476 | 1 |

The last three rows are from before the last step above. **A later run of the final code missed the aim:** 46% from 12 s on and rising, with 120 fences. Bank 0 had its share and always answered.
The 18 other replicas shared one core, and some missed `status` even before the fault. Another run never filled its slots at all. We have not told a want of cores from a fault of the design, so an optimised build must repeat this.

## What is left

- None of this has run on separate machines, or with 4,000 workers.
- A folder from an earlier release has no note until its worker has joined once. Such workers, and new ones, still make a handshake with each replica of `--join`.
- At a cluster's very first start, the first bank knows of no other, and takes 256 workers a second or more until it does. They then even out.
