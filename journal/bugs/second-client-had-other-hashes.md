# A second client process turned "proved" into "no proof"

**What happened.** Terms kept their hashes of texts. After `job.retry(task)` from a new process, or when such a process read the results, no set found them.

**What found it.** A model that tested the clients.

**The cause.** Each process has its own secret for hashes, and pickles kept the old numbers.

**The fix.** A result says how its maker hashed, and the worker marks a task that it moves to a program with another secret. The reader makes an equal object of the attributes and takes its hash. If it cannot, the hash is poison. A running client cannot adopt the job's secret, since its own dictionaries depend on its own.

**Cost.** 9 bytes for each result with objects, and Python's slow unpickler for those with kept hashes from another process.

**Regression tests.** `test_kept_hashes_suit_a_later_client_and_its_new_program`.
