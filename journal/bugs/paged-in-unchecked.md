# A table that was cached on disk was not checked when it was paged in

**How it showed.** With a cache folder on a loop device, we changed one byte of the image and had the kernel drop the file's pages. The next job was `done` with that byte, through `map` and through `read`.

**Cause.** A cached file was checked once, when it was filled. Its stamp and lease guard against writers, and not against the disk.

**Fix, in part.** Each worker maps the file a second time, as a witness (`store/src/cache/witness.rs`), and touches that mapping only to check a chunk. The kernel takes a page that it drops out of the witness too, so
`/proc/self/pagemap` tells which chunks are no longer the memory that was checked. A `read` checks those that it has copied. At the end of a run that mapped the table, all of them that are in memory are checked,
and the others too if the run lasted long enough to have read them at 2 GB/s. If one is wrong the run does not count, and the copy is fetched anew. The same happens if the file can no longer be opened,
which used to be charged to a prover's task.

**What is left.** A page that is read wrong and dropped again within a short run; a disk that gives wrong bytes once, for a page that is then dropped; a change while a client holds its mapping ([the other mappings that outlive a run](kept-wrong-bytes.md) are covered); Linux before 5.14.
To check a page *before* its reader sees it takes `userfaultfd`, which containers often forbid and which does not reach a prover's own mapping, or fs-verity, which the file system must have been made with.
To check every dropped chunk after every run would have each short task read all of a table that is larger than memory.

**Test.** `cache::witness::a_page_that_comes_back_changed…` in `crates/store`.

**Cost.** Only for tables that are cached on disk: 0.7 ms for each run that maps one of 100 MB, where an empty run took 0.04 (one run each, on a busy machine), and in proportion for larger ones. Each worker that adopts such a copy hashes it once, and the witness counts in its resident size.
