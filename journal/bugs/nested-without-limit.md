# The references inside tasks' tables had no limit

**Found by** reading, when those of clients got one.

**How it showed.** One task put 17 million references in 170 empty tables, and nothing refused it. A longer loop would have used up the memory of every replica of its bank.

**Cause.** A task's put may return before any bank has heard of it, so there seemed to be no call left to refuse.

**Fix.** A bank counts them. From 16 million on, a job may have only as many as are left below 32 million, so one with many fails and leaves room for the others.
The list of an unsaved table is kept all the same, but the answer tells its worker that the bank is full. That worker's next `put_with` there waits for the answer, and gets the error.

At first the bank did not know a table's job, and refused the longest lists. A tester of the fix found that a job with 20 million references in short lists was done, and that another then failed for its first long one.
Now a put that waits for its answer names its job.

**Tests.** `tasks_cannot_fill_a_bank_with_the_references_inside_tables` in the bank, and `a_worker_whose_list_was_one_too_many…` in the worker.

**Cost.** A new limit, and a new refusal in the protocol. A dozen jobs that each keep all that they may leave next to nothing for others, until their tables are freed.
