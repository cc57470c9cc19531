# Large tables, against plain threads

**The problem.** A quarter of the slice used 70% of its slots with large tables, and 95% with tiny ones. Links limit a fleet's saves, but its machines have two cores, and tasks want those too.
So there are two things to cut: the bytes that cross a link, and the work for each byte.

`cargo bench --bench floors` times each step in turns with plain threads that hash, encrypt and sync the same bytes. The ratio holds up on a busy machine, where the times vary twofold.

## One copy where the readers go

A task that seldom reads [goes to its table](readers.md), at a worker that the table's id names. That worker then had to fetch it, while two of the three saved copies went to disks drawn at random.
Now the table's home works out that worker from the other banks' feeds, and gives it a copy if that counts. To have the putter name it would need every worker to know all others.

With 120 workers that share no cache, on two banks, in `search --shuffle --blocking --task-ms 5 --tasks 300000 --depth 60 --tables 45 --table-bytes 10MB..100MB`, three runs in turns:

| | GB fetched | seconds |
|---|---|---|
| before | 3.25, 3.21, 3.30 | 13.7, 13.5, 13.4 |
| after | 1.66, 1.75, 1.76 | 13.7, 13.7, 13.6 |

Loopback is no limit, so the time stays: the slots allow 12.5 s. A model had promised a third of the bytes, not half. What the rest are was not traced.
With only three domains, a third of the readers' workers share the putter's, and get no copy.

## Less work for each byte

Milliseconds for 255 MB, with the ratio to the plain threads in the same run. Each is a median, of three runs in turns on a quiet machine. The host was busy in the second run after.

| | before | after |
|---|---|---|
| save, 6 cores | 538, 639, 541: 1.11, 1.27, 1.34 | 445, 882, 470: **0.96, 0.87, 1.00** |
| save, 2 cores | 686, 862, 647: 1.01, 1.20, 1.24 | 631, 649, 596: 1.07, 1.10, 0.89 |
| cold map, 6 cores | 547, 705, 538: 2.34, 2.06, 2.24 | 353, 483, 429: **1.14, 0.67, 1.48** |
| cold map, 2 cores | 517, 666, 552: 2.27, 1.95, 2.14 | 449, 469, 464: 1.79, 1.58, 1.56 |
| map from the worker's own disk, 6 cores | 430, 567, 433 | 152, 200, 162 |

Tables of 5 MB take 22 ms to save and 21 to map, as before. Each change was also left out by itself, on a machine with a load of 35 to 115, twice:

| | what it gains |
|---|---|
| Sockets move 128 and 300 KiB at a call, and a chunk's frame is allocated once | A save's CPU falls by 7 to 14%. |
| Buffers for direct reads and writes are reused | CPU falls by 5 to 20% in a save, and by 13 to 25% in a map from disk. |
| Streams bring runs of 8 chunks, which are written whole | A save takes 0.86 to 0.90 of the plain time, in place of 0.90 to 1.15. |
| Two more threads get a copy's pages, and three reads of the own disk are under way | A map from disk takes 141 to 266 ms, in place of 362 to 519, for a sixth more CPU. |
| Huge pages for the buffers | Nothing certain, and each buffer takes its full size. Dropped. |
| A sync every 32 MiB and not 8 | Nothing, though it had seemed the largest cost. Dropped. |
| A relay's queue of 64 chunks and not 16 | Nothing on loopback. It is 32, since chunks now come in bursts. |

## What is left

**Half of a cold map's CPU is the kernel's, for fresh pages** of a file in memory: about 1.3 s a GB. The plain threads reuse theirs. A sealed file could be filled again through its first mapping, but another process may still
map it, and would then read another table's bytes. Private huge pages could not be lent to provers or to the machine's other workers.

**A putter's own map takes 160 ms, and not 1.** Its bytes are in the user's buffer, which is neither page-aligned nor a file, and `Mapped` promises both. To copy each put into the cache as well would cost a quarter more CPU,
and a search reads most tables elsewhere.
