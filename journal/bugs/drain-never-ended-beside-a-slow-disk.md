# `drain --wait` never ended beside a slow disk

**Found by** a model that tested [the fix that caused it](released-on-a-hung-disk.md).

**How it showed.** A staying worker's reads took 700 ms. The drained worker exited with 0, but the command ran into its timeout.

**Cause.** A sample counted for 2 s from when it was asked for, and the command asks once a second. A slow answer missed one question, and was stale at the next.

**Fix.** The 2 s count from the answer's arrival, if it took at most 30 s. Each question asks for new samples, so that several slow disks are fresh together.
It would be more exact for the command to say since when it has been asking, but that changes a message.

**Cost.** An answer that a link has held up passes for newer than it is. A worker's own release does not rest on such answers.

**Test.** `an_operator_goes_by_a_slow_sample_but_not_by_an_ancient_one`.
