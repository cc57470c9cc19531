# A verdict waited for megabytes of results on a slow link between banks

**How it showed.** A hundred tasks emitted 50 KB each, behind a link of 0.5 MB/s to the first bank. The verdict came 10 s after the last of them.

**Found by** its author, by reading.

**Cause.** Three amounts were fixed, whatever the link carried. The throttle saw only what had no room in a window of 4 MiB, and allowed 4 MiB of that. A worker gathered up to 4 MiB for a commit before the throttle could see any. And each run kept 64 KiB until it ended.

**Fix.** All three follow what the channel has carried in the last second.

- The throttle counts the results in the window too, and its limit begins at 256 KiB.
- Each receipt tells a worker its part of a quarter of that limit. With so many results in its next commit it starts no task, and a run sends ahead once it has more than its slot's part.
- A run whose results get its job throttled waits on until that ends. Otherwise all slots could leave theirs at the same moment, and end.

That job's verdict now comes after 0.5 to 1.1 s. It came within 0.5 s with 3,000 results of 2 KB, with 12 of 900 KB, with 64 slots that each emit 60 KB at once, and on a link of 1 Mbit/s.

**Not chosen at first:** a window that shrinks. Where slow disks make the round trip long, it would take a link for slow that is not, and drain the queues later than before.

**Tests.** `a_verdict_does_not_wait_for_a_window_of_results_on_a_slow_link` in `sim/tests/channels.rs`, and `a_run_whose_results_get_its_window_shut_…` in `crates/worker/tests/waits.rs`.

**Cost.** A job that suddenly emits much is throttled for a few round trips, until the link has shown what it carries. At any bank but the first, a run that emits over 4 KiB may wait for a commit, and for as long as its job is throttled.
Where a round trip between banks takes over a second, as on very slow disks, a job's results go at about 256 KiB a trip. Receipts and snapshots have another encoding.
On a fast link, 4,000 tasks of 50 KB took 2.7 and 3.0 s, against 2.3 and 4.0 s with the old limits (on 4 cores of a busy machine).

**What is left.**

- Results for a scope or a shared goal count only together, and do not go ahead. A run may have 4 MiB of them.
- One result may have 1 MiB, and each slot may keep 4 KiB.

## After an outage

**How it showed.** With 0.5 MB/s between two banks, a cut of 3 s healed. Small jobs then stood still for up to 9.7 s, and a verdict took 8.6 s.

**Found by** the black-box check's `links-between-banks`.

**Cause.** For a bank that was out of reach the limit was 8 MiB, and 4 MiB of that were sealed into the window, where no other job could overtake them.

**Fix.** The window too is what the channel has [lately carried](../../crates/bank/src/bank/exchange/pace.rs), from 256 KiB to 4 MiB, so another job waits for about a second of it. Where a batch of credit takes over 0.5 s
there and back, "lately" is as much longer, so slow disks do not pass for a slow link. The limit in an outage is 1 MiB. As before, work other than results counts for the throttle only beyond 4 MiB.

**Tests.** `results_pile_up_in_an_outage_only_…` and `a_small_job_does_not_wait_for_a_window_…` in `sim/tests/channels.rs`, and the one in `pace.rs`.

**Cost.** While the first bank is away, jobs that emit stop after 1 MiB at each bank, where it was 8. An idle channel needs four round trips to reach its full window. Snapshots have another encoding.

**What is left.** A link that suddenly slows has a second's worth at its old pace to carry. One of under 0.3 MB/s needs too long for that 1 MiB.
And a tester of the fix found that runs which have begun added their results to it, before there were [windows](../window.md): with four slots and results of 900 KB, nothing ran for 9.5 s at 0.5 MB/s.
That script used to time all from the heal to the verdict, which P5 does not bound while tasks run. It now takes the longest pause. With its former results of 50 KB, that fell from 10.5 s to 2.5 s.

## A link that could not be dialed

**How it showed.** With that fix the scenario passed, but the way from the first bank to the second came back only 4.6 s after the heal. Its author found that in the record.

**Cause,** as far as the record shows. The other way was back first, and filled the network's queue, so a round trip took half a second. With TLS a bank's first frame takes four of those,
and a dialer gives up after 1.5 s of silence. So no dial got through until the backlog had gone.

**Fix.** Once a dial has taken 0.75 s, each step of its handshake counts as a sign of life. The test is `a_slow_handshake_is_not_taken_for_silence` in `crates/net/tests/connections.rs`. It costs nothing.
