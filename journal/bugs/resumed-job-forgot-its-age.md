# A resumed job forgot its age

**Found by** a model that tested suspending and resuming.

**How it showed.** A job that had run for 60 s failed 1.4 s into an outage that it outlasted in its own cluster.

**Cause.** Its start was put on the new bank's clock, which has no time before 0. A retiring bank's jobs lost their age in the same way.

**Fix.** The earlier age is a field of its own.

**Test.** `a_resumed_job_may_be_older_than_its_bank`.

**Cost.** One field.
