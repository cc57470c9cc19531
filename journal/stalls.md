# Stalls

**The problem.** One thread of a leader applies entries and serves callers, so whatever takes it long stops the bank. An outside check saw
6 s for a snapshot of gigabytes of results, 3 s with a frontier of 20 million tasks, and 2 s for one fence. We first made the leader time
its turns (`allback_longest_stall_milliseconds`), and then wrote jobs that grow in different ways (`crates/cli/tests/end_to_end/stalls.rs`).

All figures are the longest turn, in time on a core, in the dev profile on 32-core VMs, at `ALLBACK_TEST_SCALE=5`. "Busy" means that other
work kept the load average between 40 and 150. Before, there was one run. Turns on the busy machine lasted up to 241 ms by the clock.

| | before, busy | after, busy (2 runs) | after, idle (3 runs) |
|---|---|---|---|
| 20 million tasks grow on two workers | 3,703 ms, 5.2 GB | 77 to 109 ms, 0.8 GB | 43 to 54 ms, 1.2 to 1.3 GB |
| and one of those workers is fenced | 10,296 ms | no longer | no longer |
| 20 million staged children are discarded | 3,856 ms | 27 to 31 ms | 23 to 28 ms |
| 1.5 million scopes are opened and cancelled | 2,469 ms | 48 to 61 ms | 38 to 43 ms |
| large results: 1 GB before, 2 GB after | 842 ms | 32 to 57 ms | |
| small results: 20 million before, 30 after | 574 ms, 2.5 GB | 20 to 33 ms, 0.35 GB | |
| 2 GB of results, a frontier at its limit, and `explain` all the time | | see below | 59 to 70 ms (135 by the clock), 4.7 to 6.9 GB |

## Snapshots

| option | |
|---|---|
| Immutable shared chunks, cloned for a snapshot | Not built. It makes packed tasks and results cheap, but not tables, scopes, the ledger or the tasks that workers hold, and each new part of the books would have to be made so too. It does nothing for `explain`. |
| Snapshots on followers only | Not built. A bank may have one replica, and it is the leader that sends them. |
| **Fork,** as Redis does | Chosen. It costs the same whatever is in the books, and serves `explain` too. |

Books of up to 4 MiB are still encoded in place, so an ordinary bank never forks. The child writes to a memory file, which the parent maps.
It closes every inherited descriptor, dies with its parent, and is the kernel's first choice if memory runs out. A snapshot that fails is asked for again.

**We guessed 10 ms for each gigabyte, and measured 55 to 60** on the busy VM. So once the books pass 128 MiB the replica asks for huge
pages. It does not ask from the start, which would cost every small replica memory.

| longest turn, in turns | without huge pages | with |
|---|---|---|
| busy, 2.8 GB of books | 245, 199, 205 ms | 114, 216, 133 ms |
| idle, 4 GB | 89, 99, 113 ms | 59, 70, 61 ms |

The 216 ms was at a load average of 113, and we did not find out what that turn did. The idle runs without huge pages also had the larger
entries and the hash map described below.

## The frontier

A task that a worker holds is kept unpacked at its bank, and a fence takes them all back in one entry. We could have spread a fence over
entries. It is simpler for the case not to arise: **a worker hands back what waits beyond 16,384 tasks**, the worst first. The fences of one
tick reclaim about 32,000.

That left 178 ms, and we blamed the fork. It was the queue: with 500 priorities, every level reached the height at which it is packed in the
same entry. A huge queue now keeps only 32 tasks of each level unpacked. The rest was plain size, since one commit could bring 130,000 tasks.
It now brings about 25,000, and an entry is closed at 512 KiB instead of 2 MiB.

**At the limit the largest job fails.** Slowing it is no way out, because a frontier shrinks only by running tasks, which may be the ones
that make it grow. The leader decides, so the limit is a flag and not a part of the replicated rules. The bank sends the failure home with a share, and
drops the job's tasks without waiting for an answer: home may be down.

## Everything else that one entry could do without bound

| | now |
|---|---|
| Discarding staged children and results; sending staged results home; returning the shares of a deleted job or a fenced worker's handles | Arrears: about 32,000 items for each entry, and the lists take turns. |
| Freeing many tables, or a long chain | 8,000 for each entry. Jobs and scopes close first. |
| Cancelling a job or scope; moving tasks when the workers' types change | The same allowance. |
| Growing and deleting a job's results | They are packed in pages of 64 KiB. |
| `explain` | In a child, above 100,000 items. The client waits for as long as the bank answers other questions. |
| The ledger's hash map doubling: 197 ms at 1.8 million accounts, 395 at 3.7 (busy) | A B-tree. |
| A worker's audit of its tables, every 7 s: 384 ms with 300,000 (busy), since all its parts came at once and in no order | Sorted, with 20 ms between parts: 9 ms on the same folders (one run, less busy). |
| Receiving a snapshot | Its buffer is reserved once. Restoring it still stops that replica, which is a follower that is behind. |
| Retiring a bank; the census after a write-off | [A part at a time](removing-banks.md#large-books). The cut reads [a running balance](removing-banks.md#a-running-balance-after-all). |

`scatter` ran at 1,070 to 1,102 thousand tasks a second with the B-tree, the smaller entries and huge pages, and at 986 to 1,058 without (idle, three runs each, in turns).

The simulator draws an allowance of 1, 12 or 32,000, so that its small jobs leave arrears too.
