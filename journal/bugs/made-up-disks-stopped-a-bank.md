# A client's made-up disks stopped the first bank for good

**Found by** a tester of the operator's tools.

**How it showed.** A client saved 7,000 tables on 512 disks each, none of which existed. After that no command got an answer, even after a restart of every replica.

**Cause.** The leader notes each absent disk that a record names, and hands that list on in one entry. With 3.6 million it fitted in no frame, and each new leader proposed it again.

**Fix.** Records add no absences beyond 16,384. A disk that is left out gets no grace, so its tables are merely repaired sooner.

**Since then** the grace [has gone](../repair-at-once.md), and with it that list and its test.

**Cost.** None for a cluster with fewer absent disks.
