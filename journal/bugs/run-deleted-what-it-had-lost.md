# Python's `run` deleted a job whose tables it had lost

**Found by** a tester of the clients.

**How it showed.** A client was paused for 4 s as `run` read a thousand results with tables. It returned void references for the first of them, and had deleted the job, which alone still had those tables.

**Cause.** Reading goes on under a new identity after a fence, and `run` did not look whether there had been one.

**Fix.** It reads all again until no fence has come between.

**Test.** `test_a_run_that_is_fenced_as_it_reads_its_results_returns_live_references`.

**Cost.** One more reading for each such fence. A fence that the client had yet to hear of needed [another fix](run-was-fenced-unawares.md).
