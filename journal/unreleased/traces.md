# Traces

This page describes [9d16dd4c](README.md), which was never released.

## The problem

Dask's task stream showed at a glance why a job with a hot table was slow, and Ray's timeline has every run. We cannot keep every run: a job has
billions, and some take a microsecond.

## Decisions

**Nothing is switched off.** The reader asks each bank five times a second, the leader repeats its orders twice a second, and both lapse
after 5 s. A new leader learns of the trace from the next question, and a reader that dies leaves nothing behind. A logged command would
have needed an end, a limit, and a place in the stored state.

**Runs are recorded as they end, in the worker's state.** The meter knows when each began, so a run of an hour that began before the trace is in it,
and so is one that has no thread. Without a trace that costs one test of an empty map for each run, and nothing for a task in a burst.
Runs that go on are sent anew every 400 ms, so a worker that dies loses only that much.

**The longest are kept.**

| option | |
|---|---|
| The first N | A trace of tiny tasks would end after milliseconds. |
| One in N | It would lose the straggler, which is what one looks for. |
| Merge neighbours | That needs rows on the worker, and mixes types. |
| **The longest N, and sums of the rest** | A worker sends 1,000 in 400 ms, and the reader keeps 100,000 by the same rule. A wait is no longer than its run, so it keeps its run. |

**Clocks.** Workers' wall clocks may differ by more than a run takes. Each stretch has its worker's own clock, and how long the leader has had it. The reader
lines each worker up by the stretch that came quickest.

**What is lost is shown.** Each stretch says where the last ended. A leader's death loses those that were not read yet: in 10 runs, 0.2 to 1.0 s
of each worker's 15. That time is a bar called `not recorded`, and does not look idle.

## What went wrong

- The row for notes was thread 0. Every test passed, but Perfetto takes thread 0 for the thread with the process's own number, and drew the notes among the runs. Only the picture showed it.
- Debian's Chromium 156 could not load `chrome://tracing`, so the format was checked in Perfetto alone.
- A test added up the runs of two slots in floating point, and once found more than 30 s in 15. It now counts rows, which also finds any overlap.
  The test was wrong: a slot's next run begins in the microsecond in which the last ends, so two slots in 5 s do add up to exactly 10 s, and rounding decides. Two rows
  without an overlap, and no run beyond the end, imply the old bound in whole numbers.
- A trace waited for ever for the list of banks if the cluster was stopped meanwhile, and what it had recorded was lost.
- With room for four jobs, traces that had ended kept others out: for 5 s at a bank, and for 5 s more at a worker, where the next trace was silently empty. A reader now says when it
  has finished, and a worker drops the job whose order is oldest.
- A run that has taken a checkpoint is named after the checkpoint's task. We left that.

## What a trace leaves out

About 16 workers record, and at most 100,000 of the longest runs and waits are kept. The row `not shown` counts the shorter runs, and marks the times that a failure has lost. Tiny tasks that follow each other on a thread are one run.
