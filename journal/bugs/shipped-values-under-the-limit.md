# A shipped Python job failed on a result of 300 KB

**What happened.** `[False] * 300_000` is 300 KB as it is stored and 2.1 MB as JSON, which was over a prover's line of 2 MiB. Arguments were stored with their newlines escaped,
so 400 KB could be over the limit of 1 MiB. Both worked on a worker that had the task installed.

**What found it.** A tester of the clients.

**The fix.** A line may have 8 MiB, which holds the JSON of any result within the limit, and Python writes no spaces. A Python program's arguments are stored as they are, and escaped only on the line.

**Regression tests.** `test_a_result_may_be_as_large_as_its_limit` and `test_arguments_may_be_as_large_as_their_limit`.

**Cost.** The stored form of a shipped Python task has changed, with version 7 of the protocol and version 4 of a replica's folder.
