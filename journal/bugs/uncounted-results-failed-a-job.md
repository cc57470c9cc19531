# The results of runs that never counted failed a job

**Found by** a tester of the core.

**How it showed.** Six runs each emitted 200 MB, and then went over their time limits. A seventh emitted 200 KB meanwhile, and the job failed for "256 MiB for the results of a job".

**Cause.** What is sent ahead waits at the first bank until its run ends. Once four times the job's limit waited there, whatever came next was dropped, however small, and failed the job if its run counted.

**The first fix** let a run always have an equal part of the limit. One that emitted more still failed its job: 60 MB, beside five runs of 220 MB that never counted. To make such runs wait would deadlock, since none could end and make room.
To drop the largest run's results instead would fail jobs that were `done`.

**Fix.** The results stay where they are made. At half of its room the first bank tells every bank, and those their workers. A run then keeps the rest of its results, and sends them only if it finishes.
So the other half is left for what is under way, and for runs that count, which have at most the job's limit. The old rule remains behind that, since a bank must bound its memory whatever it is sent.

**What is left,** as a tester of the fix found: a thousand runs that emit 1 MB at once have all of that under way before any is told. The old rule then fails the job of a run that counts among them. [Windows](../window.md) ended that.
To close that, a run would have to keep what it has sent until the first bank has taken it, or ask for room first.

**Tests.** `early_results::runs_that_never_count_leave_room_for_one_that_emits_much`. In the bank, `every_bank_hears_when_a_jobs_early_results_fill_half_of_their_room_and_when_they_are_gone` and `runs_that_do_not_count_leave_room_for_the_early_results_of_a_modest_one`.

**Cost.** A new message between banks, and one to workers. While over 512 MiB of a job's results wait, or 2 GiB of all jobs', a run's results take its worker's memory, and set out only at its end. On a slow link that delays the verdict.
