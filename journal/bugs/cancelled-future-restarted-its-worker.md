# A cancelled future restarted its worker

**Found by** a model that tested a cluster as a service for several owners.

**How it showed.** After the cancellation of a job that waited in `cx.after`, its worker restarted, and another owner's long task started over.

**Cause.** Only timed pauses were cut short. A future cannot ask `is_cancelled`, so its run was taken for one that does not return.

**Fix.** The future is dropped when its run is abandoned, or its worker is fenced.

**Test.** `an_abandoned_run_that_waits_for_a_future_frees_its_slot_without_a_restart`. An older test had a pending future restart its worker, and now has one that blocks.
