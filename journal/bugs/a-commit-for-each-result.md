# A client that read results as they came learnt of the verdict 5 s late

**How it showed.** One run of `quick-loans` in five broke P5 with a verdict after 5.15 s.

**Found by** the outside check.

**Cause.** We suspected a lost loan, but the faults had ended 4 s before. The watcher had seen the verdict 33 ms after the last task. The client was still in `Job::results`:
30 results named a table, and it took those one result at a time, with a confirmed read and a commit for each. Its other calls took 0.1 to 0.9 s just then.

**Fix.** The tables of neighbouring results in a page, up to 256, are taken in one commit. They are let go with the last of those results, or after 3 s, so that a stream that is left lying
keeps nothing of a deleted job. If that request is refused, the result's own tables are asked for as before. Python's `results()` shares the code.

**Test.** `results_with_tables_are_read_in_few_commits_and_a_stream_left_lying_keeps_none`, in `end_to_end/kept_jobs.rs`.

**Cost.** A deleted job's tables can be freed 3 s later. Lemmas still take a commit for each result with tables.
