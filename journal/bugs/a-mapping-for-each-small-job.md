# Many small jobs that kept their lemmas crashed the first bank for good

**Found by** a review of f82361c.

**How it showed.** After about 78,000 jobs with one lemma of 5,000 bytes each, a mapping failed. It failed again at every start.

**Cause.** A page of lemmas, and a run of their index, belongs to one job. Once the open pages of all jobs filled their allowance of memory, each further job's became a blob, and so a file and
a mapping, of which Linux allows 65,530. The limit on lemmas counted 1 MiB for each, which allowed twice too many, and a modest job is never failed for it anyway.

**Fix.** Pages and runs are now *parts* of blobs (`bank/parts.rs`). When 64 blobs have less than 4 MiB in use, each new page or run has the oldest merged. So the 128 GiB take about 32,000 blobs at most, however
many jobs they belong to. Past that limit a new job that would keep its lemmas is refused, since modest ones could otherwise grow without end. A small page now counts what it takes. And the largest open page, and the index that most needs a split, are found without a look at every job, which had made each entry slower as they piled up.

**The first fix had a bug.** A merge went on until it had 8 MiB that were in use, and read every blob whole. After most jobs had been deleted, that was all the lemmas there had ever been, in one entry. It now stops when it has
*read* 8 MiB and two blobs. And large pages start merges too, or deleted jobs' bytes would stay for as long as no small one came.

**Tests.** `very_many_small_jobs_keep_their_lemmas_in_few_blobs` in `lemmas.rs`, and two in `parts.rs`. The simulator's pages are all small, so its seeds merge them too.

**Cost.** A merge reads up to 24 MiB within an entry. A deleted job's small pages leave the disk only when their blob is merged or empty. Snapshots have changed.

**Seen keys had the same fault,** as its author saw by reading: 10,000 running jobs with several runs each need more mappings than Linux allows. They were not merged, so that they leave the disk with their job.
They now are, but only once 24,000 blobs are small, which a few jobs cannot reach. From then on an ended job's keys may stay in a shared blob until that is merged again or empty.
The test is `the_seen_keys_of_thousands_of_jobs_do_not_use_up_the_mappings`.
