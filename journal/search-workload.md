# The shape of `search`, and measuring it from outside

**The problem.** The main job must have exactly N tasks, depth D and K tables for any seed, be irregular, keep tens of
thousands of slots busy, and have an answer that a plain run can find in seconds at two billion tasks.

**Exact totals.** A random branching process, as in `uts`, has the size that it happens to have. So each node carries how
many tasks and tables its subtree holds, and deals them out at random. A test checks the totals on 3,000 random sizes, down to
two tasks. The plain run walks the same function on every core: 200 million tasks took 1.1 s on 8 cores.

**Where the side work grows.** No schedule beats D tasks in a row, so parallelism is at most N/D: 40,000 in the main job. If
all side work grew from the root, the job would be a wide tree beside an unrelated chain, and credit that had been halved
50,000 times would never carry much work. If all grew from the chains, one stalled chain would idle the fleet. A quarter
grows from the root, and the rest along up to four chains. The other splits were reasoned about, not run. The chains have no
priority, because a prover does not know its critical path.

**Hot tables.** A task can pass on only the references that it holds, so it cannot draw a table from a Zipf distribution as
it does a key. Instead a new table replaces one of its creator's two references, and is as popular as the subtree below is
large. Subtree sizes in a randomly split tree already follow Zipf's law. With 2 million tasks and 3,000 tables:

| rank | 1 | 2 | 4 | 10 | 30 | 100 | 300 | 1,000 | 1,500 |
|---|---|---|---|---|---|---|---|---|---|
| references carried | 1,517,892 | 170,269 | 58,750 | 24,740 | 14,308 | 6,315 | 982 | 138 | 74 |

That is close to 1/rank from 2 to 300, with one hotter table above and a steeper tail below.

**Runs per task.** The runtime's counters are exact by design, so they cannot show a rerun, and a killed process takes its
memory with it. Each worker therefore counts in a mapped file, one cache line a thread. Killing 6 workers and 4 leaders
during T3L gave 111,359,804 runs for 111,345,631 tasks, while the runtime had requeued only 3,455: most of what ran twice
had never been logged.

**The demo's chain.** With 30% keyed spawns, a chain 50,000 deep makes 15,000 durable hops in a row, and the demo took 35 s
on two cores. A slower disk would have broken the minute, so the demo keys 12%, and took 16 s. Those are single
runs on a shared machine. With its 32 cores oversubscribed two to six times, the 12% demo took 28 to 43 s.

## What a seed draws

    allback bench search --tasks N --depth D --task-ms M --tables K --table-bytes MIN..MAX [--needle]

- **Shape.** Exactly N tasks, the deepest at exactly D. The root starts up to four chains that are D deep, as many as
  take at most a quarter of the tasks. All else is irregular bushes with one to five children a task: a quarter grows from
  the root, and the rest all along the chains. No job can be faster than D tasks in a row.
  The report's `chains` has the seconds that each spent `working`, `making`, `saving` and `reading` tables, and `queueing`, which is all the rest.
- **Time.** Each task sleeps. The times are Pareto with shape 1.5 and mean M, from 0.36 M to 91 M. M may be a fraction or 0.
  It waits with `Context::after_delay`, which holds a slot but no thread; with `--blocking` it sleeps on a thread.
  With `--spin` it computes instead, until its thread has had a core for that long.
- **Placement.** 30% of spawns (`--keyed-percent`) are keyed to another node. The keys follow Zipf's law: of a million, the hottest is drawn
  one time in 20. Tasks have no priorities. A chain's next task is spawned last, which the runtime
  [makes use of](../docs/scheduling.md); `--shuffle` spawns children in a random order instead.
- **Tables.** Tasks create exactly K, throughout the job, with sizes uniform in MIN..MAX. Each task carries two references,
  and passes them to its children; a new table replaces one of the two. So a table is as popular as its creator's subtree
  is large: a few serve much of the job, and most serve a few tasks. One task in 1,000 reads a table and checks every byte.
- **Answer.** The count, the depth, the tables created and read, and a checksum to which each task adds a hash of its
  number, its depth and its two tables. With `--needle`, one deepest task emits the proof, and without it none does.
