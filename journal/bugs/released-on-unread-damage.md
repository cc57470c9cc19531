# Workers left on the strength of copies that were damaged where nobody had read

**Found by** a model that read [an earlier fix](failed-sample-was-mended.md), and one that checked a record of requests against the promises.

**How it showed.** The copies on one of three disks were damaged near their ends. The other two workers got notice, and exited with 0 while they had the only sound ones. `drain --wait` agreed.

**Cause.** One sample stood for a whole disk. The review after a damaged copy read only the start of each, and a restart forgot that it was due. If the sampled copy was sound, there was no review at all.

**Fix.** Each table needs [a copy that has been written or read whole](../../crates/catalog/src/proofs.rs) since the leaver's notice, by a worker that still runs. If fewer than three copies stay, all of them must have been.

| Option | |
|---|---|
| Note on the disk that a review is due, and have it read everything. | Misses damage that no sample has met, and one bad sector would hold up every drain until a whole disk was read. |
| Read every copy that stays. | Triples the reading of each hand-over, and one slow disk would hold up them all. |
| **One proven copy for each table.** | The copy that a hand-over makes is one, so usually nothing is read. |

At first `drain --wait` had copies read only once the samples had come. That took one more question, and failed two of the placer's tests.

**Cost.** A worker without a successor waits until the disks that stay have read their copies of its tables, which on a slow one can outlast `--drain-timeout`. A new leader has them read again.
Damage that comes after that read, or to the other two of three copies, is left to the samples and the scrub.

A model that tested this fix found two more bugs: `drain --wait` asked for no proof for workers that were down already, and the reads never settled for 50,000 small tables. [One judge](../one-judge.md) has both.
