# Other users' files in shared folders misled a worker

**Found by** a review of f82361c.

**What happened.** After `/dev/shm/allback-UID` was removed, another user made it anew with a link in it, and the worker wrote its index over the link's target. A FIFO named like a program in the temporary folder blocked the tidying of programs for good.

**Why.** The folder's owner was checked only at the start, and a leftover was opened whatever it was.

**The fix.** The index is always reached through a descriptor of its folder, whose owner and mode have just been checked. A leftover is opened only if it is a folder.

**Test.** `a_folder_that_is_made_anew_for_others_to_write_to_is_not_used` in `store`, and `a_fifo_among_the_programs_is_not_waited_for` in `prover`.

**Cost.** Each look at the index takes a few more system calls.
