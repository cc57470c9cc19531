# A worker exited with 0 and had the last copies

**Found by** a model that tested the tables, and one that read why `bench weather` stood still.

**How it showed.** Two of three workers drained, and the third was lost 5 s later. They exited with 0 long after its fence. They did so too if it had died just before their notice.

**Cause.** A release was good for ever, and a disk counted until its worker's fence.

**Fix.** Each bank says in its feed whether a disk is [sound](../disk-conditions.md), and nobody is released on the strength of one that is not.
A worker goes only once its disk is closed, and one short round has released all that is on it.

**Tests.** `nobody_is_released_on_the_strength_of_a_disk_that_does_not_answer` and `only_fresh_releases_of_the_last_list_let_a_worker_go`.

**Cost.** A worker lists its tables once or twice more. The messages have changed.

**The fix had a hole,** which a model that tested it found. A disk that gave I/O errors was sound for the 15 s until it was given up. It is now silent from the first probe that fails, within a second.
`a_disk_says_that_it_fails_long_before_it_is_given_up` tests the worker's part.

**After an election** a model that tested the fix still lost five tables of five: the new leader took the failing disk for sound until its worker's next report, up to 4 s later. Such a worker now reports twice a second.
That left half a second after it had called the new leader, until releases came to [rest on samples](released-on-a-hung-disk.md).
