# Runs waited for a dead home in their slots

**Found by** a model that checked a record of clients' requests.

**How it showed.** While one bank was down, a job of the other ran nothing in 40 s. It showed in three ways.

| the dead bank's job had | cause |
|---|---|
| been left frozen by a `suspend`, and made offers | An offer that was given back slept and tried again, in its slot. |
| a shipped program, and met a new leader and new workers | [The wait for news of a new program](../new-code.md) did the same. |
| tasks of two slots that waited in `emit` | A run that waits frees only one slot, and the bank counts all of them. |

**Fix.** The first two were the only waits for a home that polled. They now share `poll_until`, which leaves the slot as every other wait does.
A wide run that gets nowhere is handed back after 10 s, or half of the time that it has worked if that is more.

We also weighed letting another job's wide task get in line, and handing back only then. No work would be lost unless someone waited. But the bank looks only at the head of a queue, which may be the stuck job's.

**Cost.** In a longer outage a wide task starts over, even if nobody wanted its slots. It loses at most twice the outage.

**Tests.** `absent_homes.rs`, and `a_wide_run_that_gets_nowhere_frees_its_other_slots_unless_it_has_much_to_lose`.
