# A prover's shared memory counted twice while it forked

**Found by** a model that tested [the fix that counts such memory](memory-was-miscounted.md). A prover with a mapping of 150 MiB was replaced for passing 200 MiB.

**Cause.** Each process's part of the mapping was read at another moment. The parent had all of it, and a moment later each new child had half.

**Fix.** If the parts of a segment add up to more than any one process has of it, the worker lists its pages, and counts each once.
Private memory had the same race when a child ended between two readings, so the part of one that has ended is left out.

To cap the sum at the mapping's size would still count a half-used mapping twice. To take the largest process would miss children that each fill a piece.

**Cost.** Eight bytes to read for each page and process, only for segments that no process has whole. A model that tested the fix stalled a prover so, with 16 children and a mapping of 128 GiB. Beyond 8 GiB of mappings the sum is now only capped at the segment's size, so a large one that is partly used can still count twice.

**Test.** `a_page_counts_once_though_a_child_maps_it_after_its_parent_was_read`. The race in private memory was never seen, and has none.
