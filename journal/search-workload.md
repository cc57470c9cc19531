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
