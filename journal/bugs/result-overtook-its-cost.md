# A result overtook its run's cost

**Found by** the simulator, in seed 18480, once other changes had shifted the seeds. It had no fault.

**How it showed.** A job was `done` and charged 114 ms, though its tasks had worked for 136.

**Cause.** A worker tells a long run's cost as it goes, and its bank adds that up for the job's home until the next batch of credit. The run's last report had a result, so it took the lane for work, arrived first, and brought the verdict.

**Fix.** Such a report takes along what waits of its job's cost. It costs no message.

**What is left.** A cost that is in a batch of credit already can still be overtaken, and so can one whose run reports only to a scope. The status has it a moment later.

**Test.** That seed.
