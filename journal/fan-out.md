# A fan-out of ten million

**The problem.** A queued task took 132 bytes on each replica at rest, but 290 to 330 at the peak, against a target of 150 beyond its
10 bytes of payload. And the run had slowed to 0.89 of [the baseline](baseline.md)'s speed.

**Where the memory went.** A task is 112 bytes and an allocation for its payload. Staged, it was 16 more. The children then moved to one
queue, which doubled by copying while the staged lists were still resident, and a snapshot could come on top. Each replica took 1.1 million
page faults, and spent over two fifths of its CPU in the kernel.

**Options.**

| | peak bytes a task | |
|---|---|---|
| as it was | 290 to 330 | |
| an allocator that gives memory back at once | 221 | |
| a queue in blocks, and snapshots streamed to disk | not built | Staged children alone are 144, and the log comes on top. |
| keep staged children, and the bottom of a tall queue, encoded | 58 to 59 (one run) | 190,000 page faults. No faster: each task is now encoded and decoded twice. |
| **that, and children that are all alike go to the queue still encoded** | **64 to 73** | Chosen. 40 at rest. |

A `Pack` is a run of encoded tasks, as a channel's batch already was. Each level of a queue is a `Pile`, which packs its oldest tasks once
8,192 are loose, so ordinary queues never pack. A snapshot of packed tasks is a plain copy, and small enough to stay in memory.

**Where the time went.** Seconds, on 16 quiet cores, in turns, before the last row above. The baseline's first run, on cold memory, took 25 s
and is left out.

| | baseline | then | then, with huge pages for banks |
|---|---|---|---|
| the parent spawns | 1.1 to 1.2 | 2.1 to 2.4 | 2.1 to 2.2 |
| its children are staged | 4.5 to 5.0 | 5.3 to 5.6 | 4.5 to 5.2 |
| they are queued, and the first million leave | 1.5 to 1.8 | 2.2 to 2.5 | 2.0 to 2.6 |
| the rest run | 4.7 to 5.7 | 4.9 to 5.3 | 4.5 to 5.3 |

So the loss was in the phases that touch fresh memory. That fits [the change of allocator](bank-speed.md): the baseline had huge pages, and now
neither banks nor workers do. Moving whole packs made up for it: 12.9, 14.1 and 14.8 s, against the baseline's 12.9, 14.0 and 15.2.
`scatter` and `search` did not change beyond their spread.

**Two things came out on the way.**

- The status page explains a job only if the books are small, but it did not count staged children. So it had a leader read millions of them.
  A bank's status now has `tasks_staged`.
- Packs made a cancel slower, since it decoded ten million tasks in one log entry: 2.6 to 3.4 s on a crowded machine, where it had been 1.2.
  They now go back to the backlog, and are dropped 32,000 an entry. That takes about 2 s, and the bank answers meanwhile.

**What remains.**

- The parent's worker keeps all the children in one vector until the parent returns, and peaks at 2.4 GB. Staging them while it spawns would
  save that and about 2 s. A task can do so itself, with `flush`.
- If that worker dies, the bank drops all that it staged in one entry, and has to decode it.
- Children with many different priorities make many short levels, which are not packed.
