# The references inside tasks' tables had no limit

**Found by** reading, when those of clients got one.

**How it showed.** One task put 17 million references in 170 empty tables, and nothing refused it. A longer loop would have used up the memory of every replica of its bank.

**Cause.** A task's put may return before any bank has heard of it, so there seemed to be no call left to refuse.

**Fix.** A bank counts them. From 16 million on it refuses ever shorter lists, and at 32 million all. It does not know a table's job, so that is what lets a job with long lists fail while others carry on.
The list of an unsaved table is kept all the same, but the answer tells its worker that the bank is full. That worker's next `put_with` there waits for the answer, and gets the error.

**Tests.** `tasks_cannot_fill_a_bank_with_the_references_inside_tables` in the bank, and `a_worker_whose_list_was_one_too_many…` in the worker.

**Cost.** A new limit, and a new refusal in the protocol. A job that fills a bank with short lists alone has other jobs' `put_with` refused there too, until its own tables are freed.
