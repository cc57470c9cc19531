# A run that stopped because its put said so counted as finished

**Found by** a tester of an earlier fix, by reading it.

**How it showed.** On full disks, a put that contained an unsaved table gave `Cancelled` after 5 s, though nobody had cancelled. A task that caught this and returned, as it is told to, was committed. Its job was `done` without its result.

**Cause.** That fix refused the put so that the task would run again, but did not abandon its run. Only a task that passed the error on was run again.

**Fix.** A run that returns after any call has given it `Cancelled` is treated as if it had passed that on, unless it is abandoned anyway.

**Test.** `saving::a_run_that_stops_because_its_put_said_so_does_not_count`.

**Cost.** None. The error's text still speaks of a job that is ending.
