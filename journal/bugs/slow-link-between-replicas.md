# An entry never got through a slow link between replicas

**How it showed.** We put a whole cluster with three replicas behind one queue of 2 Mbit/s, and had a task spawn a child of 1 MB. After 50 s the job still ran, and 12.7 MB had been sent. Its author found this while trying
to reproduce the known issue that such links delay a verdict.

**Cause.** A link could be silent for 1 s, and 1 s more for every 2 MB that waited. Its hellos wait behind its entries, and only a whole frame was answered. So the leader gave up a link that was working, and began the same entry again on the next.

**Fix.** As [on a bank's other links](slow-link-hung-a-job.md), any bytes that arrive are now answered, about three times a second.

| one run each | 8 Mbit/s | 4 Mbit/s | 2 Mbit/s |
|---|---|---|---|
| before | 7.2 s | 14.3 s | no verdict after 50 s |
| after | 5.1 s | 10.2 s | 20.0 s |

**Tests.** `a_caller_is_answered_for_as_long_as_its_bytes_arrive` in `crates/consensus/src/peers.rs`, and `a_replica_hears_of_a_frame_that_is_still_arriving` in `crates/net/src/hub.rs`.
`disk-gone` at first took the news of a part of an answer for its end (`replicas::disk_gone_waits_for_the_end_…`).

**Cost.** Up to three tiny frames a second on a link that is busy.

## A large child

Nothing ran while those 4.6 MB crossed, since a run kept up to 8 MiB of children until it ended, and always its last one. Its author found that too. Now `spawn` waits for the bank after every 512 KiB, the child
that it has just made included. Behind 2 Mbit/s nothing runs for 9 s, where it was 20. The test is `early_results::a_large_child_is_at_the_bank_before_its_parent_ends`.

**Cost.** A wide task makes up to twice as many commits, though `allback bench fanout --tasks 3000000` took 10 to 12 s both before and after, on a busy machine. One with over 512 KiB of children now waits in `spawn` for the bank, and for the save of their tables, as one with over 8 MiB did.

**What is left** is [the child's way to its worker](../../crates/cli/tests/end_to_end/slow_links.rs), here beside the copy for the third replica. A task cannot start before its bytes have come, and no task can wait for that:
the child is not placed before its parent has ended, and a job's first task has no parent. So a task of 1 MiB needs a link of over 0.2 MB/s. Each run could also still end with under 512 KiB: sixteen with 400 KB each left 11 s idle behind 12 Mbit/s, until they shared [a window](../window.md).
That part could be cured, and is not. The runs would have to share one allowance for the whole bank, and nothing measures that link before they end. So `spawn` would wait for a commit after a few KiB, on every cluster and while its bank is down.
