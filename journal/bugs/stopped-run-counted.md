# A run that stopped because its put said so counted as finished

**Found by** a tester of an earlier fix, by reading it.

**How it showed.** On full disks, a put that contained an unsaved table gave `Cancelled` after 5 s, though nobody had cancelled. A task that caught this and returned, as it is told to, was committed. Its job was `done` without its result.

**Cause.** That fix refused the put so that the task would run again, but did not abandon its run. Only a task that passed the error on was run again.

**Fix.** A run that returns after any call has given it `Cancelled` is treated as if it had passed that on, unless it is abandoned anyway.

**Test.** `saving::a_run_that_stops_because_its_put_said_so_does_not_count`.

**Cost.** None. The error's text still speaks of a job that is ending.

## A borrowed run that stopped with its worker

**Found by** a tester of the Python client.

**How it showed.** A worker got a second SIGTERM, or had no time to drain. A task saw `is_cancelled()` and returned, as it is told to. Its job was `done` without that task's descendants.

**Cause.** An identity that has ended can commit nothing, so its runs were not abandoned. But a borrowed run needs no commit: its own thread sends the loan's return, and the owner took that.

**Fix.** An identity that has ended sends no datagram. The owner takes the loan back, as after a crash.

**Test.** `test_a_borrowed_run_that_returns_as_its_worker_stops_does_not_count`.

**Cost.** A borrowed run that does finish just after that moment runs again.
