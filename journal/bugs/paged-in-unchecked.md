# A table that was cached on disk was not checked when it was paged in

**Found by** our own earlier notes, which a review of f82361c took up. These are the attempts that fell short. [What ended it](../unlocked-mappings.md) also removed the witness, and the two scripts that are named here.

**How it showed.** With a cache folder on a loop device, we changed one byte of the image and had the kernel drop the file's pages. The next job was `done` with that byte, through `map` and through `read`.

**Cause.** A cached file was checked once, when it was filled. Its stamp and lease guard against writers, and not against the disk.

**The first fix, in part.** Each worker maps the file a second time, as a witness (`store/src/cache/witness.rs`), and touches that mapping only to check a chunk. The kernel takes a page that it drops out of the witness too, so
`/proc/self/pagemap` tells which chunks are no longer the memory that was checked. At the end of a run that mapped the table, all of them are checked.
Only if the last such check showed that the table does not stay in memory are those on the disk left out, for a run that was too short to have read them at 2 GB/s. At first that held for every table, and a kernel
before 5.14 checked nothing; a chunk is now mapped by reading it through `/proc/self/mem`, which any kernel can do. If one is wrong the run does not count, and the copy is fetched anew. The same happens if the file can no longer be opened,
which used to be charged to a prover's task.

**A client's mappings stay in memory.** It has no run to void, so a copy that would go to disk is sealed in memory instead, beyond the budget, and dropped as soon as it is idle. Once all that is beyond would be over half of what
its machine and control groups have left, a copy still goes to disk: to refuse that would fail programs that work on every sound disk, and to take it would have them killed.
At first each table could take half by itself, so that many took nearly all, and several at once more than all. A tester of the fix found that by reading.

**The second fix.** A check afterwards misses a disk that is wrong only once: a test on a loop device still got a wrong `done`. So a page is now checked *before* its reader sees it, and then never leaves memory (`store/src/cache/lock.rs`).

- The first `map` locks the file's pages and checks them, which stay locked until nobody maps them. Provers and other workers map those very pages. The witness spares the hash of what has stayed in memory since the last lock.
- Locks take at most half of the memory that is left, by the kernel's own count for the machine and each control group, which is read again after every 16 MiB.
- `read` takes each chunk into a buffer of its own, and hashes that. It is exact for a table of any size.

**What that broke.** A tester of the fix found three things.

- A worker that might not lock a copy sealed it in memory instead, as a client does. So an ordinary user's worker, or any behind `up --tls`, kept 300 MB under a budget of 32 MB, where no kernel could reclaim them,
  and fetched them anew for each task. That part is undone: it broke the budget on every sound disk, and a user who wants both can raise the limit or the budget.
- A lock was never given up, so a task that then took memory of its own went over its container's limit. A worker now looks every 5 to 500 ms, by how much is left, and gives up all locks once less is left than is locked.
  That was measured against a stand-in for a control group's files, and never with a real limit.
- Locking and unlocking counted toward a run's time limit, and stopped 8 of 13 runs that read one byte of 1 GB. Now the clock stands for the first, and no run does the second.

Their tests are `a_worker_that_may_not_lock_memory_keeps_to_its_budget`, `a_lock_is_given_up…` and `reading_in_a_copy_that_is_cached_on_disk…`.

**What is left.** A mapping for which the machine has no memory, or that a worker may not lock. Its pages must come and go while it is read, by a task's own instructions, a system call or a prover, and only the kernel is there when one comes. We tried, as an ordinary user on Linux 7.3:

| | |
|---|---|
| `userfaultfd`, to fill and check each page ourselves | Refused, except for faults in user mode. With only those, `write` of mapped bytes fails with `EFAULT`, and a forked child reads zeros. It does not reach a prover's own mapping either. |
| fs-verity | It would do, but this kernel lacks it, and the file system must have been made with it. |

`known/tables/disk_wrong_under_a_huge_table.sh` shows it. A file system of our own, through FUSE, would be there too. We did not build one: most containers lack the device, and it needs a process that outlives the workers. Fault counts and `pagemap` can say that a page has come and gone, but not what was in it, so they could only void the run.
Two more were ruled out on paper. To void every run during which a page was dropped would never let a long one count where memory is short. To check all after every run would have each short task read all of a table that is larger than memory.

**A page that cannot be read had `map` spin for ever,** as a tester of the fix found: `mlock` tries it again and again. The pages are now read in first by `MADV_POPULATE_READ`, which fails instead, and the copy is
fetched anew. A worker that may not lock thus reads the first 16 MiB of a copy at each `map`. Kernels before 5.14 lack that call. The test is `a_copy_with_a_page_that_cannot_be_read…`.

**Root behind `up --tls`** was bound by `ulimit -l` like any user, since its workers are in a user namespace. `up`, and each Slurm allocation, now lift that limit just before a worker enters it.
That needs `CAP_SYS_RESOURCE`, which root has on a plain machine and lacks in most containers. Our test machine lacks it too, so `a_process_behind_the_shield_may_lock…` has only seen the soft limit rise.

**Why the rest cannot be mended** for a worker that may not lock. A task may map more than the budget (T11), so some of its pages are outside it. Such a page is one of three things.

| The page is | Then |
|---|---|
| a checked copy in memory, sealed or private | The budget is broken on every sound disk. That was the fallback which we undid. |
| a file's page that is pinned | That is what the limit forbids. `io_uring` and RDMA count against it too. A pipe's pages do not, but a user has only 64 MiB of those, and the limit is the administrator's to set. |
| a file's page that may be dropped | It comes back unchecked. The witness can tell that it was dropped, but not whether it came back meanwhile, or with what. If such a run counts, it may be wrong. If none does, a task that outlasts the page cache never ends, on a sound disk. |

To void such a run once and then fall back to a copy only mixes the first and the last: a sound machine that is busy with files would restart its workers, and then break the budget.
So bytes, budget and progress can all be had only with the right to lock, or on a file system that has checksums. `known/tables/disk_wrong_without_locks.sh` shows it.

**A third attempt, which we did not keep.** A lock takes memory beyond the budget too, so we spent as much on a copy that needs none. Where `mlock` was refused, a worker made a checked and sealed copy in memory,
and mapped it over the one on disk, at the same address. A machine's workers shared it, and nothing was fetched anew. It was given up as a lock is, by mapping the file there again: when it had no reader, or memory ran short.
`disk_wrong_without_locks.sh` then got the right byte. But on a sound disk, with `ulimit -l` at 8 MiB, `bench library` on three workers with eight tables of 100 MB and a budget of 32 MB gave this:

| | 5,000 reads took | most that was sealed in memory |
|---|---|---|
| as it is | 3.5 and 3.9 s | nothing |
| with a copy while it is mapped | the job had not ended after 70 s, twice | 484 and 513 MB |
| with a copy until 2 s after its last reader | 1.8 s | 800 MB, which is every table |

The first is a release build and the others are optimised development builds, on four cores of a busy machine. With the right to lock, the reads took 11 s. Three things set a copy apart from a lock.

- **It is costly to take again.** Pages that are unlocked stay in memory, and the witness spares their hash. A copy that is given up must be made and hashed anew, for a task that may want 64 bytes.
  To keep it between tasks is to ignore the budget (T11), which is why we undid the fallback.
- **Its worker cannot take it from another process.** An unlock frees the pages whoever maps them. When we had a stand-in for `/proc/meminfo` say that memory was short, the worker let go of its copy,
  and a child that the task had forked still had it mapped. So a task that the kernel now pages could be killed for want of memory. We did not try that with a real limit.
- **So it does not serve provers,** or shipped programs, which map the file themselves. We left them the one on disk. A copy could be taken from them only by killing them, or by changing bytes under them.

**Tests.** `cache::no_page_of_a_mapped_copy…`, `a_partial_read_of_a_copy_on_disk…`, `cache::witness::a_page_that_comes_back_changed…`, `a_wrong_page_that_has_left_memory_again…`, `cache::a_client_holds_no_mapping_of_a_disk…` and `cache::all_that_a_client_holds_beyond…` in `crates/store`. None ran on a kernel before 5.14.

**Cost.** What is mapped is reclaimed only once its worker has seen that memory is short. A client may hold more than its memory budget. A `read` of a copy on disk hashes 256 KiB at least. A run that maps one of 100 MB, which no other has locked, went from 1.4 to 7.5 ms (one run each of 300 tasks, the second of a development build).
The witness costs only for tables that are cached on disk: 0.7 ms for each run that maps one of 100 MB, where an empty run took 0.04 (one run each, on a busy machine), and in proportion for larger ones. Each worker that adopts such a copy hashes it once, and the witness counts in its resident size.
The first run after the kernel has dropped a table's pages reads them all again, however few it needed. Without `/proc/self/pagemap`, every run hashes all that it has mapped.
