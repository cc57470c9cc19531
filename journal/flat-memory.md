# Why a worker's memory rose

**The problem.** Under `bench/steady.py` a worker's resident memory rose for as long as we looked. Means of four workers by ten minutes,
on 8 cores of a machine that was busy with other work: 44, 53, 59, 62, 64, 66 MB ([every sample](../bench/data/steady-threads-kept.csv)).
Replicas stayed at 65 to 67.

**It was no leak.** We ran a load with eight times as many tables a second and seventeen times as many jobs, on a build with jemalloc's
statistics and heap profiles (`--features tikv-jemallocator/stats,tikv-jemallocator/profiling`). Over 7 minutes, 47,500 tables and 9,500
jobs, a worker's allocated bytes moved between 23 and 77 MB with no trend. What was live was mostly the bytes of tables on their way.
That load gave every worker all its threads in the first round, and its memory was then level from the start.

**It was threads.** A worker started a thread whenever it wanted one more, up to one for each slot, and never ended one. A moment in which
tasks seem slow is enough. In the steady run the workers went from under 20 threads to about 145, at different times between minutes 1 and 9.
Memory went on rising long after that. The stacks explain 3 to 8 MB. We take the rest to be the allocator's cache for each thread, which
fills as the thread is used, and is not emptied while it sleeps. We did not measure those caches directly.

**Options.**

| | |
|---|---|
| Smaller caches, or fewer arenas | Not tried. It would lower the ceiling but keep the slope, and only in programs that use our allocator settings. |
| Empty a thread's cache before it sleeps | Not tried. The library would have to know the program's allocator. |
| **End a thread after 5 s without work** | Chosen. The last to sleep is woken first, so spare threads stay idle and go. **38, 39, 40, 39 MB** by ten minutes, with 27 threads. |

`search` ran at 1,114 to 1,221 thousand tasks a second with it, and at 1,147 to 1,228 without, in turns.

A prover ends with its thread, and so does Python's `threading.local`. Those workers call `Worker::keep_threads`, so their memory still
follows their busiest moment. One idle thread always stays, since the machine may have none to give when it is wanted. The benchmarks' meter
gave each new thread a row for good, and now takes it back.

**Identities that come and go** leave nothing that we could see. In 15 minutes we killed 392 workers, froze one 97 times for longer than its
lease, and ran 1,203 more clients beside a load of tables and short jobs. The workers that lived had 6 to 47 MB of anonymous memory, with no trend
in that, in threads or in open files. Replicas rose for 4 minutes, while the [32 MB of log](replica-log.md) that they keep filled, and then by 2 or 3 MB
in 11 minutes. That fits their last 20,000 events filling up.

The test is `threads_end_when_they_are_idle_and_start_again_when_they_are_needed`.

**The hour on the final code** had workers flat at 42 to 45 MB, but [replicas crept](earlier-figures.md#steady-load) from 67 to 74. That is still unexplained.
One suspect is the ring of the last 20,000 events, which that run took most of its hour to fill. But in two runs of 8 minutes, one that
freed 186 tables and one that freed 52,800, a replica's mean by the minute moved between 84 and 91 MB alike, which hides any such difference.
