# A bit that flipped at a leader changed a result for good

**Found by** a model that tested banks and replicas.

**Showed as** "provable: 0" for "provable: 1", first from the leader and then from every replica that got its snapshot.

**Cause.** The replicas compared the number and size of results, and not their bytes. And a page that rests in memory is read by no entry, so no comparison could see it change.

**Fix.** Each page of results has a CRC, which is checked when it is read, saved in a snapshot or moved to a file. A replica that finds it wrong ends, and starts again from its folder.
The replicas' checksum covers each result as it comes, and each task's payload as it is delivered.

The first try added a job's sum each time its size was noted. An upgrade notes every job, so the simulator saw the portable form change the state. Now only new results add to it.

Lemmas and the results of scopes were [covered later](lemmas-had-no-checksum.md).

**Cost.** A CRC of each result and each logged task. See [the cost of the fixes](../cost-of-fixes.md).

**Tests.** `a_page_with_a_flipped_bit_is_neither_read_nor_saved` in `crates/bank/src/bank/output_page.rs`, and the one in `checksum.rs`.
