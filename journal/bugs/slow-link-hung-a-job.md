# A job hung for ever on a slow or shared link

**Found by** a review of f82361c.

**What happened.** With one worker behind 16 Mbit/s, or 48 that shared 250 Mbit/s, a job never ended, and a cancel did not end it either. There was no fault.

**Why.** Only a whole frame counted as a sign of life, and pings wait behind a frame. So both ends gave up a link on which a commit needed over 1.5 s, and the same commit was sent again on the next.

**The fix.** While a frame of a bank's link keeps arriving, its reader says so every 200 ms. The bank takes that for a ping and answers it, and a caller takes it for a word from the bank. A bank also gives a sign of life unasked, twice a second, to a caller that it hears, since pings may wait behind many small frames too.

[Late bytes](late-fences.md) renew a lease no more than late pings did: a link that has been silent for 1.5 s is still given up. The machine of a worker that has died answers the next sign of life with a reset, which ends what it had queued.

**Test.** `slow_links::a_commit_and_a_delivery_that_outlast_a_lease_on_their_way_both_arrive`, and the bank's `a_caller_whose_pings_wait_behind_other_frames_gets_signs_of_life`. The two cases above now take 9 and 18 s, with no fence.

**Cost.** Up to two tiny frames a second on a busy link. Links between replicas had [the same bug](slow-link-between-replicas.md).

## What the fix broke

A worker that was paused in the middle of a commit kept its lease for as long as its kernel had bytes to send: 2.6 MB, so that behind 2 Mbit/s it was fenced only after 13.7 s. A bank's caller now leaves at most 64 KiB unsent in its kernel,
and that case takes about 4 s. `a_banks_caller_leaves_little_for_its_kernel_to_send` in `crates/net/tests/connections.rs` tests it. A large frame costs more calls to write.

That was still too much behind 256 kbit/s, where a paused worker was fenced after 4 to 7.4 s, as a tester of the fix found. Any fixed amount only moves the rate at which it shows. So it is now
a quarter of what the kernel has taken in the last 0.1 to 0.2 s, from 2 to 64 KiB. The kernel heeds that only between segments, so while it is under 64 KiB each write is that small, and is kept apart from the next.
That worker is now fenced after 2.9 s. The test is `a_banks_caller_leaves_less_for_its_kernel_if_less_gets_through`. A large frame on a link that was quiet costs some twenty more calls to write.

What is already in the network's queues, or in a proxy, still renews the lease until it has arrived.
