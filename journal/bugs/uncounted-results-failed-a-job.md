# The results of runs that never counted failed a job

**Found by** a tester of the core.

**How it showed.** Six runs each emitted 200 MB, and then went over their time limits. A seventh emitted 200 KB meanwhile, and the job failed for "256 MiB for the results of a job".

**Cause.** What is sent ahead waits at the first bank until its run ends. Once four times the job's limit waited there, whatever came next was dropped, however small, and failed the job if its run counted.

**Fix.** Only in part: a run may always have an equal part of the limit. One that emits more than that still fails its job, which is a known issue. To make such runs wait would deadlock, since none could end and make room. To drop the largest run's results instead would fail jobs that are `done` today.

**Test.** `runs_that_do_not_count_leave_room_for_the_early_results_of_a_modest_one`, in the bank.

**Cost.** The first bank may keep more: with a thousand such runs, up to about 2.5 GiB for a job in place of 1.
