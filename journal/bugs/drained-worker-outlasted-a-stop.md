# A worker that was drained before a `stop` did not end at SIGTERM

**Found by** a model that tested the operator's tools.

**How it showed.** It waited out its `--drain-timeout` for a hand-over that could not come.

**Cause.** A worker with notice took no note of a stop, since its machine may be about to go. But that holds only if the notice was a signal.

**Fix.** A worker ends at once if its first signal comes after the stop, and exits with 1 if it has copies. One that had a signal before still waits.

**Test.** `workers_that_were_drained_before_a_stop_end_at_their_first_signal`.
