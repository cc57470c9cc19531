# A replaced replica never caught up under load

**Found by** a review of f82361c.

Each snapshot was sent with all of its blobs. With 1 GB of them on a link of 25 MB/s, the leader had dropped the log that follows before it was through,
and began again.

- **Fix:** a leader only names the blobs that were in the last snapshot that it sent to the replica. If that lacks one after all, it drops the
  snapshot and says so, and the next is sent in full.
- **Test:** `a_blob_is_sent_only_once_to_a_replica_that_needs_several_snapshots` in `crates/consensus/tests/stories.rs`.
- **Cost:** one more field in a chunk.
