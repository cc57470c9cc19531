# Goals that run once

**The problem.** Searches are graphs, and allback ran only trees. The substitute that users wrote, a set of seen goals in `cx.kept`, is per
worker and is not undone when a run fails. One such program expanded 71,976 goals without finishing, where 434 were needed. And it can say
"no proof" wrongly: a run marks a goal, its worker's commit is lost, and the rerun skips it.

**What we built.** A key is hashed to one bank, its owner, which marks it and accepts the task in one step of its log. A duplicate just gives its
shares back. A goal on its way, or waiting to be looked up, holds shares like any task, so termination detection and the freeing of tables needed
no change. Workers know nothing of it but one more `Place`, which they never run or lend. [The docs](../docs/goals.md) have the promise.

## Who owns a key

| option | |
|---|---|
| The map that keyed tasks use | It changes when a bank joins or is out of reach, and a goal then counts twice. `sim/planted/goals/owners-chosen-again.patch` does that, and the first seed fails. |
| Fixed when the job is submitted | Every job would cost a message to every bank, and most have no goals. |
| **Fixed at the job's first goal** | A bank that has not heard the map sends its goals through the first bank, which makes the map and tells everyone. |

**Marks never move.** Handing billions of them to the heir of a retiring bank, while lookups go on, would be the hardest part of the whole feature,
for a rare event. So a retirement waits for the jobs, and a write-off fails them. It must, even if no credit of theirs was lost.

**A goal leaves its scope.** Otherwise cancelling the scope of whoever came first would drop it, and its mark would keep the others out.

## Where marks are kept

Ply 17 of Connect Four has 1.56 billion marks, which is 25 GB. The books must stay deterministic and free of I/O, and a replica with an empty disk must get them all.
Only the last of these options was built: the others were ruled out by argument, not measured.

| option | |
|---|---|
| A key-value library beside the books, such as RocksDB or fjall | A second thing to keep in step with snapshots, backups and restarts, with its own threads and files, which the simulator could not run. |
| A hash table in a mapped file | Every insert dirties a page, so 16 bytes cost a write of 4 KB. |
| Sorted runs inside the snapshot | Every snapshot would write them all again. |
| **Volumes:** sorted runs that never change, named by their hash | A snapshot lists them. To the bank they are bytes; the replica swaps in a mapping of a file, and the simulator does not. The frontier on disk uses the same. |

The runs form an LSM-trie, since its every merge has the same size, here 800,000 keys, and so fits in an entry. A plain LSM-tree's merges grow with the set.
All the nodes of a level fill at once, so the splits are rationed by the keys that come in. A volume goes to disk with the next snapshot, so one that is merged away before that never does.

**Lookups.** The first version looked up one key at a time, and a profile showed 29% of all the cluster's time there, in cache misses. Now an entry's keys are sorted and
looked up together, a step at a time in loops without branches, so that the misses overlap: 10%. The banks' time for a position fell from 16.0 to 10.6 µs, summed over three
replicas (single runs of ply 11, on a busy machine).

## What must slow down, and not pile up

- **An owner is down.** With seven moves from each position, the search goes on around it, and a share of all spawns piles up in the other banks' outboxes. So a bank accepts
  none of the job's goals while 16 MiB wait for one of its owners, or while one says that it is swamped.
- **Marks outgrow the page cache.** An entry of 32,000 lookups could then wait for seconds. Replicas must agree on what an entry does, so the leader watches its own major page faults
  and puts a lower limit in the log.
- Goals wait for their lookup by priority and depth. We first used a plain queue, which would have turned the search breadth-first just when lookups are slow.

## Two ways in which a replica grew to 3.5 GB

Both showed only on a quiet, fast machine, at ply 13, where a replica otherwise stays near 150 MB besides its mapped marks.

- **We first blamed the disk.** A replica that starts reads its whole log into memory, and with syncs slowed to a second the log did outrun the snapshots. That is real, and the log now
  waits once it is 512 MiB ahead. But the next run was no better, and showed the *snapshot* growing by 8 MB a second.
- **Too few owners.** As far as we can tell from that, the job's first goal came before the routes to the other banks had opened. Those banks then only ran tasks, and nothing limited what they
  piled up for the owners. Now a bank that has never had workers is an owner too, and a bank that owns nothing tells the owners to wait. Each has a story in `bank/src/bank/goals/stories.rs`.
