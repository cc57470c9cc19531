# A table is mapped from a disk only while it is locked

**The problem.** A cached table that did not fit in the memory budget was mapped from a file. The kernel may drop such a page and read it in again, and nothing can check it before the task sees it.
A lock prevents that, but most users may lock only 8 MiB, and every lock was given up when memory ran short. A second mapping, the witness, told after the run which pages had come and gone, so that they could be hashed.
It missed a disk that was right again by then: a test on a loop device got a wrong `done`. [The earlier attempts](bugs/paged-in-unchecked.md) had shown that right bytes, the budget, and mappings of any size cannot all be had.

**The decision.** Mappings of any size are given up. A `Mapped` is sealed memory, or a file that was locked and then hashed and stays locked for as long as it has a reader. There is no third kind, unless the operator passes `--trust-cache-disk`.

| option | why not |
|---|---|
| Check after the run, as before | It can give a wrong answer. |
| Seal a copy beyond the budget | It ignores the budget on every sound disk: 800 MB under a budget of 32. |
| Refuse whatever cannot be locked | Tasks that each fit would fail for what their neighbours hold. |
| Lock a file for all its life in the cache | That is only memory beyond the budget. A file is of use because its pages can go while it is idle. |
| Keep evicted copies on disk, and fill memory from those | Not built. It needs two copies of a table in the index, and spares only the network: the time below goes into copying and hashing. |

**How it works.**

- A worker's share of the disk is at most what it may lock. It asks the kernel, by locking pages that it never touches, since root in a user namespace has the capability and no use of it.
- A copy that is refused its lock all the same is dropped, and for 3 s that worker uses only memory.
- Without the witness, each new lock costs a hash of the whole table. So a lock lingers for 1 s and 1 s more for each 50 MB, up to 30 s, or until memory is short.
- Readers that hold a table and want another already went by age, and that needed no change.
- A large table could starve, though, since a reader of a cached table never waited, and overlapping readers never leave it idle. Now the table that has longest had no room closes the cache to readers that hold nothing:
  from its 1st second to its 2nd, its 4th to its 8th, and so on. To close it for good would stop the machine behind a mapping that is kept between tasks, and any fixed turn is shorter than some task.

**What it costs.** Three workers share a budget of 400 MB and four cores of a busy machine. The library has eight tables of 100 MB, which are saved on that machine, so nothing crosses a network.
"User" has `ulimit -l` at 8 MiB and no `CAP_IPC_LOCK`. One run each, in seconds. Before is a release build, and now an optimised development build.

| | user, before | user, now | user, trusting | root, before | root, now |
|---|---|---|---|---|---|
| `library`, 5,000 reads on 256 slots each | 1.4 | 1.5 | 0.8 | 1.4 | 0.9 |
| `library`, 100,000 reads on 256 slots each | 8.9 | 12.9 | 1.4 | 9.9 | 1.8 |
| `library`, 20,000 reads on 4 slots each | 4.1 | **60.8** | 1.1 | 2.8 | 1.2 |
| `search`, 50,000 tasks and 40 tables of 10 to 100 MB | 5.9 | 7.1 | 6.8 | 7.0 | 6.2 |

Whoever may lock, or trusts the disk, gains up to six times: the witness read the page map of a whole table after each run.
An ordinary user whose tasks map at random from a library of twice the budget loses up to fifteen times, since each fetch of 100 MB serves only the few tasks that wait for it.
A worker warns of that once, and names the cures: `read`, a larger budget, or `ulimit -l`.

**What else was given up.** A lock is no longer taken from a reader when tasks need its memory. They can be killed for want of it, and run again.

**What remains.** Swap is trusted, as for all other memory.

**Tests.** `end_to_end/locking.rs`. One of them shows that its loop device does mislead a worker that trusts it.

## A prover's stand-in file

A worker that is short of descriptors writes a table to a temporary file for its prover. That was a second way to map a disk unchecked. The file is now locked and then compared, and stays locked while the prover maps it.
A file in `/dev/shm` would need no lock, but would keep its memory after a SIGKILL. Python's processes are sent such a table's bytes instead.
