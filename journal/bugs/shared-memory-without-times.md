# A shipped job waited where `/dev/shm` had `noatime`

**Found by** a model that read the code.

**Cause.** A [placeholder](../placeholders.md) shows its use by the time of access of a link there.

**Fix.** That link then leads on to one in another tmpfs. Not chosen: a disk, since Linux notes no access while one is frozen for a snapshot, and a look that is missed is a wrong answer.

**Test.** `a_worker_whose_shared_memory_keeps_no_times_still_notices_a_look`.

**Cost.** Such a worker keeps a small folder in `/run/lock`, `/run`, `/tmp` or `/dev`. Without any, the job [still waits](../../known/programs/shared_memory_without_atime.sh), and says why.
