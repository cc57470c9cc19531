# A run that stopped because its put said so counted as finished

**Found by** a tester of an earlier fix, by reading it.

**How it showed.** On full disks, a put that contained an unsaved table gave `Cancelled` after 5 s, though nobody had cancelled. A task that caught this and returned, as it is told to, was committed. Its job was `done` without its result.

**Cause.** That fix refused the put so that the task would run again, but did not abandon its run. Only a task that passed the error on was run again.

**Fix.** A run that returns after any call has given it `Cancelled` is treated as if it had passed that on, unless it is abandoned anyway.

**Test.** `saving::a_run_that_stops_because_its_put_said_so_does_not_count`.

**Cost.** None.

## A borrowed run that stopped with its worker

**Found by** a tester of the Python client.

**How it showed.** A worker got a second SIGTERM, or had no time to drain. A task saw `is_cancelled()` and returned, as it is told to. Its job was `done` without that task's descendants.

**Cause.** An identity that has ended can commit nothing, so its runs were not abandoned. But a borrowed run needs no commit: its own thread sends the loan's return, and the owner took that.

**Fix.** An identity that has ended sends no datagram. The owner takes the loan back, as after a crash.

**Tests.** `test_a_borrowed_run_that_returns_as_its_worker_stops_does_not_count`, which needs luck to fail without the fix, and `an_identity_that_has_ended_sends_no_datagram`, which does not.

**Cost.** A borrowed run that does finish just after that moment runs again.

## A run that stopped at a void reference

**Found by** a tester of the fix above.

**How it showed.** A task kept a table in a global, and its worker was fenced. A later task used that reference, got `Fenced` and returned, as it is told to. Its job was `done` without its work.

**Cause.** Only `Cancelled` was taken for an order to stop. `Fenced` was thought to come only once the identity has ended, but a reference of an earlier one gives it too, and so does a table that is freed before word of the fence has come.

**Fix.** It is treated as `Cancelled` is.

**Test.** `test_a_run_that_stops_because_its_reference_is_void_does_not_count`.

**Cost.** A task that catches `Fenced` and carries on runs once more. `cx.kept` is emptied at a fence.

## A void reference that stayed in a global

**Found by** a tester of the fix above.

**How it showed.** A task that left the void reference where its next run would use it never finished on that worker. And 300 tasks which each replaced one took 31 s on one worker, against 0.2.

**Fix.** Only a new process is sure to have no such reference. A worker restarts once its tasks have used void references in four of its looks, which are 250 ms apart.

**Test.** `test_a_void_reference_that_stays_in_a_global_does_not_hold_up_its_job`.

**Cost.** That worker drains first, and loses whatever else its globals had.
