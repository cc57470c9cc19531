# The simulator's judge took a replaced load for a lost job

**Found by** the suite, in `--owners` seed 912, once other changes had shifted the seeds.

**How it showed.** "P7: job 0.51 is gone, and nobody deleted it".

**Cause.** The power failed while a `resume` was loading its job, and the job's deadline passed meanwhile. So the load failed, and the client's repeat deleted it and began anew, as [the manual](../../docs/suspending.md) says.
No user had been told that the load was whole, and none of its tasks had run. The judge knew only repeats that go on with their load.

**Fix.** A repeat counts as deleting the earlier job only if that was never whole and has the verdict `failed`. Any other job that goes still fails the seed.

**Test.** That seed.
