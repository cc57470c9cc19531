# Banks that rest

This page describes [9d16dd4c](README.md), which was never released.

## The problem, and how we knew

Each of two banks dials the other, and pinged it every 400 ms. So a cluster's idle packets grew with the square of its banks: each of 8 idle banks sent 315 a second, and each of 48 sent 699.
[Loads](../overload.md#what-grew-with-the-number-of-banks) had already stopped being repeated, so pings were all that was left.

Those pings are not only for liveness. A bank that misses the first and one other [stops acting as a home](../written-off-banks.md), a write-off counts a witness's silence, and keyed tasks avoid a bank after 0.7 s.

## The options

| | |
|---|---|
| Ping more seldom, and stretch every timeout. | Flat, but a dead bank among 64 would be noticed after 7 s, and every bound of a write-off would have to be proved anew. Not built. |
| Close idle links, and dial on demand. | A new link costs as much as thirty pings, and pairing would wait for four round trips. Not built. |
| A ring of watchers, as in SWIM. | No bank would be special. But every bank must talk to the first anyway, for its lease. Not built. |
| **Pairs rest, and the first bank says who is overdue.** | Chosen. |

A rest puts off the next ping for two ticks at a time, so whatever ends it needs no code of its own: the ping simply falls due. A pair rests only while

- nothing has been sent since a ping that was answered, and the other has not just dialed;
- the first bank is heard, and does not call the other overdue;
- no removal is under way.

Links stay open, so a load, an offer of idle slots or a batch leaves at once. The time for which a bank is *missed* still counts from its last real answer. A bank that stops hearing the first pings everybody, and has their answers
two seconds before that time matters. So the argument for write-offs is as it was.

Rests last 0.1 s for each other bank, and 8 s at most. With five banks or fewer there are none.

## What it gained

| packets a second for each bank, with its three replicas | 8 banks | 48 |
|---|---|---|
| before | 315 | 699 |
| with rests | 299 | 389 |

That is one run each on a busy machine, from three seconds after the last bank had joined. The first bank is in the mean.

Once they have settled, the figure is flat. With one worker at each bank, `bench/wake_ups.py 1 16 64` measures these; this is one run on 32 quiet cores.

| for each bank, in a second | 16 banks | 64 |
|---|---|---|
| packets | 327 | 335 |
| wake-ups | 270 | 287 |
| ms of a core | 26 | 29 |

We did not trace what is left, which does not depend on the other banks. On four busy cores, a cluster of 64 banks did not come up and get measured within 70 s.

## What it costs

- A bank that dies without closing its links is found unreachable by those that rested with it in under 1 s, against 0.7 s. Those that trade with it notice as before.
- A cut between two banks that rest, and that the first bank does not share, is found only when the rest ends or either sends anything.
- **The first bank's own packets still grow** with the number of banks, since it watches them all. Beyond 80 banks the others' grow too, a twentieth as fast as before.

The simulator's random worlds have too few banks to rest. `sim/tests/rests.rs` has stories with up to 48, among them write-offs, retirements and cuts of one way.
