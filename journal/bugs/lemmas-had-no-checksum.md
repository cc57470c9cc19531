# A bit that flipped at a leader could change a lemma

**Found by** the model that [gave jobs' results a checksum](results-had-no-checksum.md), by reading.

**How it could show.** A client read a changed lemma, or a suspended job's copy or a snapshot took a scope's changed results.

**Cause.** Both rest in memory, where no entry reads them, and had no checksum. Nor had any blob, until it was written to its file.

**Fix.** The open page of a job's lemmas and each blob in memory have a CRC for each 512 bytes. One for the whole page would make each lookup read hundreds of kilobytes.
The results of a scope or goal have a sum of CRCs. Each use checks them, and a replica that finds one wrong ends. A lookup also checks that it has found its own key, and the replicas' checksum covers each new lemma.

**Cost.** A CRC of each such result as it comes and as it is used, and of one or two blocks for each lookup in memory. A scope or goal takes 8 bytes more. The time was not measured.

**Tests.** `a_block_with_a_flipped_bit_is_neither_read_nor_saved` and `results_with_a_flipped_bit_are_neither_passed_on_nor_saved`.
