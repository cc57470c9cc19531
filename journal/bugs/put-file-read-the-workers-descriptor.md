# A prover's `put file` read the worker's own descriptor

**Found by** a model that tested the clients.

**How it showed.** `put file : /dev/fd/19` saved the lock of the worker's folder, and the job was `done` with an empty table. With 10, which is bash's first choice, the worker died at every try.

**Cause.** The worker opens the path. Closing its second descriptor of a file also dropped its lock on that.

**Fix.** Such a path is refused, and the error names `/proc/PID/fd/N`. We do not translate it, since any process below the prover may have written the line.

**Cost.** None.

**Test.** `a_path_that_would_be_the_workers_own_descriptor_is_refused`.
