# A put on a slow link threw its own copies away

**Found by** a model that tested [the one test for "saved"](../saved.md) on real processes. That had caused it.

**How it showed.** With no fault. A client 0.8 s away from three disks put 60 MB. All copies were on disk after 35 s, and 120 s later it was still sending them again.
And 80 waiting puts on links of 2.2 MB/s took twice as long as in bb87b84a, with 2.5 times the bytes.

**Cause.** A put of over 2 s asked each disk whether it still had its copy, and took a question that failed for a no. A new connection has 1.5 s, which a far or full link misses.
By the time that the early copies had been made again, the last one's connection had been closed as idle.

| option | |
|---|---|
| Ask again, with 10 s | Every long put would wait that long for a machine that has died in silence, of which its home knows after 0.9 s. And some link is always slower. |
| Count a copy whose disk does not answer | At a bank that is away, that is the very loss that the question was for. |
| **Do not ask, unless home cannot** | Chosen. Home [now asks the disks itself](late-report-saved-a-table.md), by way of their banks, and no answer is too late for it. |

The putter reports such copies as ones that it has not seen lately. Home counts those only after its own inquiry. If it leaves one out, the putter asks that disk alone, and then vouches for it or replaces it.

**Cost.** One more round trip to home for a long put that has lost a copy, or has one at a bank that is away. Other long puts save the round trip to their disks. One message is new.

**What is left.** A copy at a bank that is away is still made again if the question about it times out.

**Tests.** `a_putter_that_cannot_reach_its_disks_any_more_leaves_its_copies_to_home`.
`a_put_replaces_a_copy_that_is_lost_while_its_home_does_not_answer` used to wait for a report without the lost copy, and now waits for one that does not vouch for it. It still demands three sound copies at the end.
