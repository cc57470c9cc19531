# Holding disks to home's checksum made them need home

**Found by** a tester of an earlier fix.

**How it showed.** A client's put never ended if it needed the disk of a worker whose own bank was down. And if home went down within 4 s of a put, workers could not read their own copies of that table.

**Cause.** Since [the fix for other bytes](other-bytes.md), a disk asked home before it took a client's bytes, and could not tell silence from a no. Its own copies were confirmed only by home's sweep.

**Fix.** Home now says no. A disk that has heard nothing for 4.5 s takes the bytes, if it has no others for that table, and does not wait again until home has answered. It neither reports such a copy nor passes it to a partner,
and nobody reads it, until home has confirmed it. And home sends `Expect` within 50 ms of recording a copy.

**What is left.** A worker that starts while a table's home is down cannot read its own copy until that is back, like any worker without one. A copy's own checksum does not show that it has the table's bytes.
That breaks no promise: no read is promised while the table's home is down, and to trust the copy could give wrong bytes.

**Tests.** `keeping::a_disk_that_is_cut_off_from_home…` in `crates/store`, and `disks_are_told_at_once…` in `crates/catalog`.

**Cost.** One more entry of `Expect` for each copy, and `Answer::Checksum` may be empty. While a disk is cut off, a client can fill it under any id.
