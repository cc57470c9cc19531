# A worker panicked in an async `main`

**Found by** a model that tested a cluster as a service.

**How it showed.** `Worker::run` ended in "Cannot start a runtime from within a runtime".

**Cause.** It drove its own runtime on the caller's thread.

**Fix.** Inside a runtime it takes a thread of its own.

**Test.** `a_worker_runs_and_restarts_inside_an_async_main`.
