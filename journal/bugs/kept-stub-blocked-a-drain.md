# A half-saved table kept a worker from leaving

**Found by** a model that tested the tables.

**How it showed.** A putter died after two of three copies, and another worker had the reference in `cx.kept`. A worker with one of the copies then stayed for 30 s after SIGTERM, and exited with 1.

**Cause.** A worker stays for a copy whose put may yet record it. This table was neither saved nor freed.

**Fix.** The copy of an unsaved table with a reserved id is released once its home has heard nothing of a put for 10 s, while no bank was away.
A putter that is unheard for that long is fenced, and one that is only slow has its copies [checked](finish-put-confirmed-lost-copies.md).

**Test.** `a_worker_stays_for_an_unsaved_table_only_while_somebody_is_saving_it`.

**Cost.** Such a worker still stays for those 10 s.
