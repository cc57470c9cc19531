# The solver of a prover's thread read damaged bytes

**Found** by a model that ran real searches as a user would, and changed a byte of a cached table.

**How it showed.** A prover's pool of threads had started a solver, which kept a table mapped. A later job was `done` with the damaged byte.

**Cause.** The worker stopped guarding a copy once `/proc` showed no mapping of it, and read only the children of the first thread. It would also have missed an open descriptor, and a child whose parent had ended.

**Fix.** Nothing is searched. Each copy on disk that a prover was given is locked and checked for each of its later runs. The prover is replaced if that cannot be done, or once it has been given 256. So a warm prover now also restarts when a table that it no longer uses leaves the cache on disk. Tables in memory cost nothing.
A run can wait for room that its own prover's earlier tables hold. That ends in `TablesFull`, and in a new prover.

The files that stand in for tables when descriptors are short were released by the same search. To keep them all locked would have failed a prover that maps and unmaps thousands in one task. They now go to `/dev/shm`, where no lock is needed, and only what does not fit there is locked on disk for the prover's life.

**Test.** `a_changed_mapping_in_the_child_of_a_provers_second_thread_misleads_no_later_run`.
