# Each goal of a line copied the result that it passed on

While a result of 1 MB passed up a line of 4,500 goals, no task ran for 7 to 10 s, without any fault. That broke P5.

- **Found by** the review of f82361c.
- **Cause:** each goal copied its results to each waiter, and wrote them to the disk as its lemma: 4.5 GB in all.
- **Fix:** a goal's results that take over 512 bytes are written to the lemmas once, and its waiters get a link to them. Links are followed only for a continuation or a client.
  That goes for many small results and for references to tables too, and for a wait that comes after its goal has finished. So an answer costs about the same whatever its size.
- **Regression tests:** `nor_does_a_large_result_that_passes_up_a_line_of_goals` in `crates/bank/src/bank/shared/stories.rs`. `results_that_pass_up_a_line_are_written_once_and_read_whole` in `lemmas.rs` checks the links.
- **Cost:** a continuation reads each such lot from the lemmas, which may be on disk, and all of them in one entry. A scope's results may come in another order than before, which was never promised. The format of lemmas has changed.
