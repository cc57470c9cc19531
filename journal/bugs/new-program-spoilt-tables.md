# After a new program, paths and terms in a job's tables were useless

**What happened.** A job was given the same code anew. A path in one of its tables led nowhere 15 s later, and no set found that table's terms. A unique task with a path for its tag counted twice.

**What found it.** A model that tested the operator's tools.

**The cause.** Each program has its own copy and its client's hashes. Only arguments and results were fitted to the new one.

**The fix.** A moved task's descendants refer to their earlier programs too, and keep those unpacked. A path in a tag keeps the first copy's name. One name for all copies would not do, since old runs go on beside new ones.

**The cost.** An earlier program stays as long as they do.

The terms fit since [a new program keeps its job's hashes](../kept-hashes.md#a-jobs-new-program).
The job would have to keep its first secret, and no request tells a client that. A worker could put the secret in, but each variable with a hash would then differ from the client's clean import, and be refused.
To renew them in `pickle.loads` worked, but went with the [formulas](../kept-hashes.md). To refuse another secret would stop every `retry` from a new process.

**Regression tests.** `test_paths_and_tags_outlast_the_program_that_has_made_them`.
