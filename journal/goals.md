# Goals that run once

**The problem.** Searches are graphs, and allback ran only trees. The substitute that users wrote, a set of seen goals in `cx.kept`, is per
worker and is not undone when a run fails. One such program expanded 71,976 goals without finishing, where 434 were needed. And it can say
"no proof" wrongly: a run marks a goal, its worker's commit is lost, and the rerun skips it.

**What we built.** A key is hashed to one bank, its owner, which marks it and accepts the task in one step of its log. A duplicate just gives its
shares back. A goal on its way, or waiting to be looked up, holds shares like any task, so termination detection and the freeing of tables needed
no change. Workers know nothing of it but one more `Place`, which they never run or lend. [The docs](../docs/unique-tasks.md) have the promise.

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

- **An owner is down.** With seven moves from each position, the search goes on around it, and a share of all spawns piles up in the other banks' outboxes. At first a bank accepted
  none of the job's goals while 16 MiB waited for one of its owners. Now the job is [throttled](channels.md), like any that fills an outbox.
- **An owner is slow.** At first the others accepted none of the job's goals meanwhile. Now it has the job's [windows](window.md) shut.
- **Marks outgrow the page cache.** An entry of 32,000 lookups could then wait for seconds. Replicas must agree on what an entry does, so the leader watches its own major page faults
  and puts a lower limit in the log.
- Goals wait for their lookup by priority and depth. We first used a plain queue, which would have turned the search breadth-first just when lookups are slow.

## Two ways in which a replica grew to 3.5 GB

Both showed only on a quiet, fast machine, at ply 13, where a replica otherwise stays near 150 MB besides its mapped marks.

- **We first blamed the disk.** A replica that starts reads its whole log into memory, and with syncs slowed to a second the log did outrun the snapshots. That is real, and the log now
  waits once it is 512 MiB ahead. But the next run was no better, and showed the *snapshot* growing by 8 MB a second.
- **Too few owners.** As far as we can tell from that, the job's first goal came before the routes to the other banks had opened. Those banks then only ran tasks, and nothing limited what they
  piled up for the owners. Now a bank that has never had workers is an owner too, and a bank that owns nothing tells the owners to wait. Each has a story in `bank/src/bank/goals/stories.rs`.

After that change the same run took 73 s instead of 126, and the largest replica had 404 MB with its mapped marks.

## What it does

`allback bench positions` on 16 cores of a quiet AMD EPYC, with three replicas for each bank and TLS. Rates are distinct positions of all plies.

| | positions a second |
|---|---|
| ply 11, two banks (the default there), three runs | 569 to 588 thousand |
| ply 11, four banks, three runs | 776 to 821 thousand |
| ply 11, a plain hash set on one thread, three runs | 3.9 to 4.0 million |
| ply 13, four banks, 7 workers and 3 leaders killed, one run: 30,929,111, as published | 688 thousand |

With only the changes for goals, in turns with the commit before them, four runs each: `search` ran at 474 to 576 thousand tasks a second against 448 to 522, and `scatter` at 760 to 960 against 747 to 994.
With shared results, bounds, time limits and the frontier on disk too (929781b against f8e3b8a), three runs each: 842 to 916 against 869 to 949, and 813 to 907 against 820 to 884.

**Ply 17 gave the published 858,218,743** at 0d33f31, on 40 four-core VMs with 40 banks, while 13 leaders and 12 workers were killed. It took 589 s, at 2.64 million positions a second, falling from 3.9 to 1.5 million.
The largest replica had 1,488 MB with its mapped marks, and 978 MB without them.

**An earlier attempt was not finished,** and the run above does not explain why, since it lost no machine. It had the same kind of VMs, whose speeds vary. Five leaders and seven workers were killed and one replica's disk was wiped. The rate fell
steadily from 3.5 to 1.7 million a second. After 550 s, 13 machines were destroyed, each with a replica of three banks and the only worker of one, and it went on at 1.2 million. At 696 s it had 99.8% of its
1,555,004,926 positions, and then **fell to 6,300 a second** until we had to give the machines up, 10 s later. We do not know why. The first thing to look at is how fast banks without workers hand out what waits there.
Up to the loss of those machines the largest replica had 1,487 MB with its mapped marks, and at most 726 MB without them. The longest stall in a sample of the last minutes before it was 196 ms.

Marks that outgrow the page cache have not been tried on a real disk: the limit on lookups has only unit tests.
