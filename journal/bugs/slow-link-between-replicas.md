# An entry never got through a slow link between replicas

**How it showed.** We put a whole cluster with three replicas behind one queue of 2 Mbit/s, and had a task spawn a child of 1 MB. After 50 s the job still ran, and 12.7 MB had been sent. Its author found this while trying
to reproduce the known issue that such links delay a verdict.

**Cause.** A link could be silent for 1 s, and 1 s more for every 2 MB that waited. Its hellos wait behind its entries, and only a whole frame was answered. So the leader gave up a link that was working, and began the same entry again on the next.

**Fix.** As [on a bank's other links](slow-link-hung-a-job.md), any bytes that arrive are now answered, about three times a second.

| one run each | 8 Mbit/s | 4 Mbit/s | 2 Mbit/s |
|---|---|---|---|
| before | 7.2 s | 14.3 s | no verdict after 50 s |
| after | 5.1 s | 10.2 s | 20.0 s |

**What is left** is the time that the bytes take, here about 4.6 MB. An accepted task must be on most replicas, so that cannot be cured here.

**Tests.** `a_caller_is_answered_for_as_long_as_its_bytes_arrive` in `crates/consensus/src/peers.rs`, and `a_replica_hears_of_a_frame_that_is_still_arriving` in `crates/net/src/hub.rs`.
`disk-gone` at first took the news of a part of an answer for its end (`replicas::disk_gone_waits_for_the_end_…`).

**Cost.** Up to three tiny frames a second on a link that is busy.
