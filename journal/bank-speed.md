# Getting `scatter` over a million tasks a second

**The problem.** On 16 cores, with 2 banks and 8 workers, `scatter` ran at 0.76 to 0.93 million tasks a second. Banks used
5.2 to 6.8 µs of CPU a task over their three replicas. A leader applies its log on one thread, so at about 2 µs a task two
leaders cannot pass a million.

The profile was flat. Its top was `memmove` (11%), the kernel zeroing huge pages (6%), and one load in mimalloc's `malloc` (5%).
A bank frees payloads long after it made them and in no order, so each step along a free list is a cache miss.

**Options.** `scatter --tasks 5000000`, in thousands of tasks a second. Rows between two rules ran in turns on one machine.

| | runs | bank CPU a task |
|---|---|---|
| mimalloc | 760, 777, 817 | 5.6 to 6.8 µs |
| mimalloc that never purges | 831, 795, 866 | 5.5 to 5.7 |
| mimalloc, 4 banks | 1,046, 983, 1,121 | 7.2 to 8.0 |
| — | | |
| mimalloc | 808, 837, 874 | 5.4 to 6.3 |
| one codegen unit (a build of 2 minutes, with three others beside it) | 897, 896, 902 | 5.1 to 5.3 |
| that and fat LTO (3.3 minutes) | 888, 830, 927 | 5.1 to 5.5 |
| **jemalloc** | 1,012, 931, 964 | 4.5 to 4.7 |
| one codegen unit, and workers hold 512, 1,024 or **4,096** tasks ahead, not 2,048 | 643; 752; 1,004 | 6.9; 6.1; 5.0 |
| — | | |
| before | 843, 925, 902 | 5.2 to 5.8 |
| **jemalloc, 4,096 ahead, and [the leaner slot](tiny-tasks.md)** | 1,080, 1,033, 1,091 | 4.5 |
| that with huge pages always | 1,097, 1,097, 1,190 | 4.1 to 4.3 |

**Chosen: jemalloc, and 4,096 ahead.** jemalloc also took an idle worker from 17 MB resident, over its target, to 11. Its price
is that the build needs `make`. We did not take huge pages, since each one that a worker touches is 2 MB of its 15; a bank on
its own machine can have them with `_RJEM_MALLOC_CONF=thp:always`. One codegen unit gains about 7%, which did not seem worth
a slower build for everyone. Four banks are faster on `scatter`, but cost a third more CPU and send more hops between banks.

**Wrong guesses.**

- We expected smaller commits to win, by fitting in the cache. They lose: what counts is the cost of each log entry and each
  wake-up, and that a worker has work for a whole round trip.
- After a fan-out of ten million, a replica had 240 bytes resident for each queued task. The queue was not at fault: an idle
  jemalloc gives nothing back unless it has a thread of its own. With one it is 132.

The loser is [`lab/speed/mimalloc.patch`](../lab/speed/README.md).
