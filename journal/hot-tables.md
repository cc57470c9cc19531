# One table, read everywhere at once

**The problem.** A table has three saved copies. If 100 machines fetch it from those, each copy is sent
33 times. The target is four times the time of one copy.

**What we built.** Home already hears from every reader, because a reader asks it where the copies are.
So home arranges the readers of the last few seconds in a tree (`crates/catalog/src/tree.rs`) and names
a parent first, then the saved copies as a fallback. A node serves chunks while it is still receiving.

Passing chunks on early needs a check for each chunk. With one hash for the whole table, a damaged
disk would spoil a whole subtree, and nobody could tell whose fault it was. Home keeps the hash of a
manifest of chunk hashes, and the manifest travels first. `bao-tree` does that with less sent up front,
but our manifest is 64 KB for 500 MB, and a flat list is far simpler.

**Measured** by `one_hot_table_on_a_hundred_nodes` in `crates/store/tests/tables/speed.rs`: 100 stores in
one process with TLS, each one's upload capped at 8 MiB/s by a relay, a 16 MiB table, one run each. One
copy took 2.0 s. Change `FAN_OUT` to repeat a row.

| readers fed by each node | all 100 have it after | times one copy |
|---|---|---|
| 1 (three chains) | 3.05 s | 1.5 |
| **2** | 4.86 s | 2.4 |
| 3 | 7.32 s | 3.7 |
| 200 (no tree) | 118.9 s | 59 |

The last row is worse than 33 because the first saved copy fills up before the second is used.

**Why not the chains, which won?** By reasoning, not measurement. A chain's delay is its length times the
time of a chunk, and a small table is a single chunk: 1,000 machines would wait for 333 fetches one after
another, against 9. And one slow or dead node holds up a third of the readers. A swarm, with different
chunks from different peers, could approach 1, but needs many connections for each node and gossip about
who has what. Two is inside the target with neither.

Workers of one failure domain usually share a machine, so a domain is fed from outside once and only its
first node sends out. A unit test checks that for 4,000 readers on 100 machines. Placing those 4,000
costs the leader 12 ms in all.

**Silence against slowness.** A child cannot tell a dead parent from one that waits for its own parent.
With a plain timeout, one death would send a whole subtree to the saved copies at once. So a server that
is busy sends empty frames, and only the dead node's own children turn elsewhere. The same frames let a
put give up on a paused peer in 1.5 s, while it waits as long as a slow fsync takes.
