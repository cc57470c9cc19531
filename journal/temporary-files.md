# Temporary files

**The problem.** SIGKILL skips a task's clean-up. Cubes wrote 10 MB each into a `TemporaryDirectory`, and were split at a time limit. Only two ran at once, but a disk of 100 MB filled and a sound job failed.
Now all 16 cubes are refuted, and no file is left.

| Option | Verdict |
|---|---|
| SIGTERM first | It needs a handler in each language, delays each kill, and does nothing for a crash. |
| A `/tmp` of its own, by a mount namespace | It would catch tools that ignore `$TMPDIR`, but needs rights that containers lack, and hides inputs that are in `/tmp`. |
| A folder for each run | A warm solver's files and sockets must outlast the run. It would also add system calls to every small task. |
| A folder for each worker | The disk fills while the worker lives. |
| **A folder for each process, as its `$TMPDIR`** | Chosen. Files have the lifetime of the memory that refers to them. |

The price is that processes no longer meet in `$TMPDIR`. The changelog has the step.

- **The name** is `ab~` and seven letters, directly in the worker's folder. A socket's path has 107 bytes, of which Python's `multiprocessing` takes 32. A name like that of a program's copy would have taken 41 more, and this takes 11. If that is still too long, the folder is [reached by a link](bugs/socket-under-a-long-tmpdir.md).
- **A killed worker** leaves folders whose locks are free, and any other removes those. The `sweeper` cannot: it was forked from threads, and must not allocate.
  On a network's file system a folder's lock may be known to one machine only, so nothing is swept there. A leak is better than deleting a live solver's files.
- **`put`** opens its file before it answers, so the folder may go while the table is saved.
- **A forked Python** gets its folder with the request to fork. If a `sitecustomize` has made `tempfile` remember the parent's, the child forgets that.
- **A client that has changed `TMPDIR`** would now differ from every worker, which fails a job. So that variable is not compared. If the job's code names it, it travels as before, and those files are the program's to remove.
- **No place to write** is no error. A prover on a read-only file system used to run, and still does.
