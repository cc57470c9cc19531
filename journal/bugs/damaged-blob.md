# A flipped bit in `volumes` gave a wrong answer

**Found by** a review of f82361c.

A blob's file was checked only at a start. One bit that changed on a running leader's disk made a spilled task run with other arguments, and its
job was `done` with 3002 for 3000. Sent with a snapshot, the same bytes got a new name, and took the place of a sound follower's log.

- **Cause:** the state read the mapping itself, whose pages the kernel may fetch anew at any time. A snapshot's chunks did not name their blob.
- **Fix:** the file is made of blocks of 512 bytes with a checksum each, and nobody gets the mapping: every read copies its blocks and checks the copy.
  Damage stops the replica with an error that names the file. A receiver holds each blob against its name, and a file that is already there is
  checked before it stands in for a sound blob.
- **Tests:** `no_read_of_a_file_gives_other_bytes_than_were_written` in `crates/protocol/src/blob.rs`, and
  `a_blob_that_is_damaged_while_in_use_...` in `crates/replica/tests/folder.rs`.
- **Cost:** the files are 0.8% larger, and the folder's version is 3. Each probe of a seen key or a lemma on disk checks a block, and probes no
  longer overlap their cache misses.
