# An offer waited behind its job's other work

An offer to a bound is promised to every worker within 250 ms. In the simulator, one took 583 ms while its job's results kept the way to the first bank full.

- **Found by** its author, by reading, while looking into why [500 workers had taken up to 1 s](../bounds.md#how-it-spreads). That had another cause: the measurement itself.
- **Cause:** an offer travelled as a result, in its job's turn. A job may have half a second's worth of work waiting there, and more until it is throttled.
- **Fix:** while work waits for room in the window, offers go in the lane for credit, which is sealed at once. The same offer now takes 123 ms.
- **Regression test:** `an_offer_does_not_wait_behind_the_results_of_its_job` in `sim/tests/channels.rs`.
- **Cost:** up to half a window of offers may be ahead of other credit. Beyond that they wait their turn as before.
- **What is left:** an offer still follows the window of 4 MiB that is already on its link. That takes over 250 ms if a busy link carries under about 20 MB/s.
