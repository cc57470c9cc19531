# A clock that was behind a task's file failed sound jobs

**What happened.** With `ship=False`, each task that started a program failed with "has changed since this worker read it", until the clock had caught up.

**What found it.** A model that checked a record of clients' requests against the promises.

**The cause.** A file's time of change was compared with the worker's clock.

**The fix.** It is compared with the time that the file had before. A library that the user has compiled is still judged by the clock, since nothing notes its time as it is loaded.

**Regression test.** `test_a_file_from_the_workers_future_is_no_edit`.
