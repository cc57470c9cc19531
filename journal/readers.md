# Keeping readers where their table is

(The bank no longer gets the readers, as it does in the last row below: see [renting](renting.md).)

**The problem.** A bank spilled a keyed task to an idle worker as soon as a few waited at the key's. A worker that was fetching looked the most swamped of all,
so its tasks went everywhere, and each fetched the table. [A cache for each machine](machine-cache.md) only divides that by the workers of a machine.

**Who can know the cost?** Not the bank: it knows neither the sizes of other banks' tables nor whether a task will map them. Not the spawner either:
in `search` nearly every task carries large tables and one in a thousand reads. And the key's worker learns too late, since 100,000 children are placed
before the first has run. So the spawner only marks a keyed child that carries 3 MB or more as a **reader**, the bank never spills those, and the key's worker
decides from what tasks of that job and type have done (`crates/sched/src/read_stats.rs`). Once a type is seen to pass its tables on, its children are no longer
marked. Jobs with small tables never meet any of this.

**When to spread** is the ski-rental rule: one more machine for each time that the waiting work would outlast a fetch, so that fetching never costs
more than the work (`crates/sched/src/spread.rs`). What we tried, with `library` on 48 workers that had twelve caches, on a busy machine, one or two runs each:

| | 100,000 tasks of 0.1 ms: fetched over needed | one hot key, 20,000 tasks of 20 ms: seconds |
|---|---|---|
| the bank spills, as before | 5.6 | 10.1 to 10.7 |
| each worker has helpers of its own, and a fetch is taken to run at 150 MB/s | 4.6 | 12.6 |
| helpers are chosen by the table, and a fetch costs what it just did here | 1.0 | 15.5 to 17.3 |
| rations cover the time that has really passed | | 13.4 to 13.8 |
| the bank gets the tasks once every machine has earned a fetch | 1.3 to 2.2 | 11.5 to 13.9 |

The second row was our first guess, and a cascade: a helper that is still fetching piles up tasks, takes that for overload, and recruits helpers of its own.
The third lost on the hot key because keys cannot name idle workers, and some never got any. Only the bank knows who is idle, hence the last row. It now hands
over half of what waits at a time.

On a quiet machine of 32 cores, three runs in turns, against the code before the shared cache:

| | fetched before | after | seconds before | after |
|---|---|---|---|---|
| eight tables of 100 MB, 100,000 tasks, one cache | 27.8 to 29.5 GB | 0.6 to 0.8 | 4.5 to 11.1 | 1.4 to 1.6 |
| the same with two homes each (1.6 GB needed), twelve caches | 28.9 to 34.0 GB | 1.7, 1.8 and 6.3 | 5.0 to 6.2 | 1.3 to 2.6 |
| the hot key, where 8.3 s is the limit | 7.8 to 9.0 GB | 2.1 to 2.2 | 9.3 to 9.5 | 9.2 to 9.3 |

Looking for the cause of the 6.3 GB, we found that readers beyond `--waiting-tasks` wait in their slots, and their wait was counted as running time. One such run
made the whole queue look far longer than it was. In 15 runs each, in turns, it fetched 1.5 to 4.2 GB before that was fixed, and 1.2 to 1.6 GB after.

On 4,000 workers it fetched 0.96 and 0.97 times what was needed: see [the figures](earlier-fleets.md#a-library-of-large-tables).

**Left as it is.** Tasks that are not keyed go where they did, whatever they map. A bank still asks the worker with the longest queue first, even if that one is going
to keep its readers, so other work may spread more slowly meanwhile.

## When a reader gives way

- A large table that is still being saved is read at once only at its putter. A task of a type that seldom maps is moved there in the same way. Any other reader waits, and the table's home tells it of the save.
- `read` fetches only the blocks of 1 KiB that it touches, until a whole copy would be cheaper.
- A task that waits for bytes leaves its slot to another, up to `--waiting-tasks` at once, and gets `Cancelled` promptly if its job or scope ends. Beyond that many, one that gets nowhere for some seconds gets `Cancelled`, and runs again without blame. So does a task of several slots, after 10 s or half of the time that it has worked. If either waits for an unsaved table, it gives way to other jobs once it has waited as long as it had worked.
- If no live worker has a copy, the read waits and warns. A worker that reaches none for four seconds gives `Stalled`, and the task runs elsewhere, without blame.
