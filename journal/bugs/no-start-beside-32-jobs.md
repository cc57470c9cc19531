# Beside 32 long jobs, a new one never started

**Found by** 32 endless searches and one short job, with no fault. A clean-up waited in the same way.

A busy worker gets another job's tasks only because its summary shows that it lacks them. A summary lists 32 jobs, and a worker whose summary was full was passed nothing. Also, a bank offered only the 32 oldest
of the jobs in its ready queue.

**Fix:** such a worker is passed one task of a job that waits at a bank and that its summary does not list. It takes its jobs in turn, so that task runs. A bank with more than 32 jobs waiting offers 32 from a
place that it draws anew each time.

**Test:** `a_new_job_starts_beside_more_long_ones_than_a_summary_lists` in `sim/tests/limits.rs`.

**Cost:** a worker with over 32 jobs may be passed a few tasks for each summary, of jobs that it has already.
