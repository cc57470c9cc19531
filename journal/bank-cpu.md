# What a commit costs a bank

## The problem

The customer's slice needed ten four-core machines for its banks, and should need three. A commit of one task cost a bank's three replicas over 200 µs.

## Where the time goes

We expected the state machine to be the cost, and it is not. In a profile no function of ours has over 2%. Over half is in the kernel, and the largest parts of that are wake-ups. An entry
wakes three threads and syncs a disk on each replica, whatever is in it, and every frame woke the leader once more. So there are two things to save: entries, and wake-ups for each.

- **Commits share entries.** After an entry with many callers, the leader [gathers](../crates/server/src/proposals.rs) for 50 µs for each of its workers, and 10 ms at most. A caller that is alone never waits, nor does a bank of under 20 workers.
- **The state machine naps.** A follower lets entries gather for 20 ms, since nobody waits for it. A leader that is gathering leaves its links unread for up to 2 ms, unless consensus has something for it.

[`bench/banks.py`](../bench/banks.py), with one bank and 150 workers of one slot, on 8 cores of a shared and busy machine, in a build with its assertions on. Two runs each, in turns:

| gathering for each worker | naps | µs a commit, all replicas | wake-ups a second | tasks a second |
|---|---|---|---|---|
| 25 µs | no | 253, 228 | 7,392, 7,042 | 3,458, 3,480 |
| 25 µs | yes | 214, 206 | 6,322, 6,432 | 3,329, 3,401 |
| 75 µs | yes | 130, 186 | 2,917, 2,706 | 3,451, 3,414 |

In those runs the leader napped for all of its gathering. We cut that to 2 ms, because questions about tables wait for it too, and chose 50 µs, which gives a bank of 200 workers about the 11 ms of the last row.
As it is now, in three runs in turns with the first row's settings, a commit costs 168 to 190 µs against 273 to 280, at the same rate of tasks. A search that is bound by its depth, on 120 workers, took 5.0 to 5.1 s against 4.8 to 5.2.

## A fleet that starts

With 20 banks, 4,000 workers that joined at once kept the replicas busy for up to 55 s, and with 8 banks for 15 s. By reading: every leader rebuilt its list of another bank's disks at each change in that bank's feed, which is 20 times a second for
each pair of banks. It now reads one list a tick. And any change at the first bank was hurried to every worker, though only bounds need that. What these two changes gain was not measured apart.
