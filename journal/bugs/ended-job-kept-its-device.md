# An ended job kept its device

**Found by** a model that ran the manual's example of a model in `cx.kept` twice in a row.

**How it showed.** The second job failed, since the first one's process still had the device. With 30,000 watches, about every twelfth job also waited over 10 s for those of ended ones.

**Cause.** Nobody told a worker that a job had ended, so its processes and its copy stayed for 15 s.

**Fix.** A job's home [publishes its end](../floods-and-scans.md#an-ended-job). That adds a fact to the feed, and nothing to what is stored.

**Test.** `an_ended_job_leaves_its_device_to_the_next`.
