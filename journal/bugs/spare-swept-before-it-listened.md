# A bank was lost because its spares tidied up before they listened

**What happened.** On a crowded host, `weather --kinds replicas` lost banks. The leaving replicas stayed and said that they waited for a spare, until their 10 s were over and their disks were destroyed.
Each spare's last line was `reading the data folder`, so we blamed its eight syncs. `strace` showed that those took under 0.1 s together. The rest went into looking for abandoned restart tokens, of which a day of tests had left 51,000.

**The fix.** A thread does that meanwhile. With four unoptimised clusters and 16 busy loops on two cores, the median time until a spare listened fell from 19 s to under 1 s. Of 12 replicas, 9 were released in time, where none had been.

**What is left.** Two of the other three were of one bank, which was lost. Their spares were learners, but did not get the seats in time. A likely reason is that a live vote is [not given up for one that lags](../handing-over-seats.md).
