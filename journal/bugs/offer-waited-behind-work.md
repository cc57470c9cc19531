# An offer waited behind its job's other work

An offer to a bound is promised to every worker within 250 ms. In the simulator, one took 583 ms while its job's results kept the way to the first bank full.

- **Found by** its author, by reading, while looking into why [500 workers had taken up to 1 s](../bounds.md#how-it-spreads). That had another cause: the measurement itself.
- **Cause:** an offer travelled as a result, in its job's turn. A job may have half a second's worth of work waiting there, and more until it is throttled.
- **Fix:** while work waits for room in the window, offers go in the lane for credit, which is sealed at once. The same offer now takes 123 ms.
- **Regression test:** `an_offer_does_not_wait_behind_the_results_of_its_job` in `sim/tests/channels.rs`.
- **Cost:** up to half a window of offers may be ahead of other credit. Beyond that they wait their turn as before.

## And behind what was on the link already

An offer still followed the window of 4 MiB that had been given to its link: 1 s at 4 MB/s. Its author found that too.

- **Fix:** work is sent in pieces of 16 KiB, as *bulk*, which any other frame overtakes until it is written to the socket. An offer takes the lane for credit as soon as 64 KiB of work are on their way. The same offer now takes 40 to 50 ms.
- **Tests:** `an_offer_does_not_wait_behind_what_is_on_the_link_already` in `sim/tests/channels.rs`, and `plain_frames_overtake_bulk_…` in `crates/net/src/hub.rs`.
- **Cost:** the receiver copies each batch once more, and the protocol has one more message.
- **What is left:** an offer cannot overtake the 32 KiB that are being written, [what the kernel has](slow-link-hung-a-job.md#what-the-fix-broke), or what waits in the network's own queues.

## Then work waited behind offers

A tester of the fix found that offers could take nearly all of a link: bulk got 32 KiB for each 2 MiB of them. Beside a job that kept offering results of 200 KB on a link of 2 MB/s, another's result of 900 KB had not arrived after a minute.
Now bulk gets as many bytes as the frames that have just overtaken it, and that job ends after 11 s. Before work made way at all, it took 4 s. An offer that follows large ones may wait for as much work again.
The test is `bulk_gets_as_much_of_a_link_as_plain_frames` in `crates/net/src/hub.rs`.
