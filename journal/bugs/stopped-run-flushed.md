# A run that had been told to stop still flushed

**Found by** a model that checked a record of clients' requests. On full disks a put gave `Cancelled`, and the task left its loop and flushed. The rerun's flush was dropped, and the job was `done` with 3 of 10 children.

**Cause.** Only `checkpoint` asked whether the run [had been told to stop](stopped-run-counted.md).

**Fix.** One check stands before all three effects that outlast a run: a flush, an offer and a checkpoint. It costs nothing.

**Test.** `a_run_that_stops_because_its_put_said_so_does_not_count`.
