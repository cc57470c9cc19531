# What a task copied from its job's files was read-only too

**What happened.** `cp base.cnf /tmp/a; echo 1 0 >>/tmp/a` went on without the clause. After `shutil.copy` or `copytree` a write raised.

**What found it.** A model that tested the Python client.

**The cause.** A job's files are read-only by their modes, and a copy takes the mode along.

**The fix.** In a job, `shutil` makes writable what it has made of such a file. For other programs the first of these was built and undone, and the rest were ruled out by reading:

| option | why not |
|---|---|
| A stand-in for `cp` on the `PATH` | A model that tested it found that a kill left the real one running, that it changed other files' modes, and that `/bin/cp` got past it. |
| Writable modes, and a watch that fails a task after a write | A solver that tries to write its log, and does without, would fail its job. So would Python's caches. |
| A read-only mount, or Landlock | Either stops a task from opening its worker's tables through `/proc`, and containers forbid the first. |
| Another owner for the files | Only root can give them one. |

**Later.** `cp`, `tar` and `rsync` still passed the mode on, so [the watch](../one-watch-for-a-copy.md) was chosen after all.

**Regression tests.** `test_what_a_task_makes_of_its_files_can_be_written`.
