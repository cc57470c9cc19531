# Three waits that the rule for seated runs left out

**Found by** the author and a tester of [that rule](waits-in-slots.md), by reading.

- A flush or a large `emit` of a throttled job kept its slot for as long as another bank was down, if `--waiting-tasks` others were out. It is now unseated after 3 s of that, like any other.
- A suspect that waited for a stopped bank kept every other task off its worker. So did any run that waited out of its slot, once a suspect was to start after it. While a suspect runs or waits
  to, every run that waits now counts as seated. The suspect itself gets 3 s more each time.
- A home that takes seconds for each answer looks as if it were down. Only runs that were out of their slots got their answers, and one with many waits had to be lucky in each. Now one run at a time whose task was
  handed back before may leave its slot in all its waits, so some task always ends.

A run that was handed back also logged "the job or scope is ending early". The error now says only that the run was cancelled.

**Tests.** `crates/worker/tests/waits.rs`, in simulated time.

**Cost.** One more thread or prover than `--waiting-tasks`. A seated run whose job is throttled for 3 s on end loses its work, even if no bank is down. A suspect that keeps waiting has its worker for ever longer between its rests.

## A fourth: what waits for a save

A flush, or what a run sends ahead, is postponed until its tables are saved, and while the run is in a hold or a claim. A seated run was never unseated for that. It hardly showed until `emit` came to wait
[from 4 KiB](results-on-a-slow-link.md) and `spawn` [from 512 KiB](slow-link-between-replicas.md#a-large-child). A tester of those fixes found it: with one failure domain too few, eight runs that each put a byte
and emitted 40 KB kept every other job off their worker until the disk was back.

Such a run is now unseated after 3 s too, and so loses its work even if the save is only slow. The test is `a_seated_run_is_unseated_if_what_it_sends_ahead_waits_for_a_save`.

## One job kept the favour from all others

A tester of that fix found that such a run could lose its work every time. Another job's runs waited for a missing copy, and one of those was the favoured run, for as long as the copy was away.
With a save of 5 s, or a bank whose syncs took 1 or 1.7 s, a job with one flush had no verdict.

To count a flush as stuck only while its tables are obstructed would not have been enough: a bank that slow looks as if it were down, and any other wait for it would still have been handed back for ever.
So the favour is now given in each job. Four jobs can have it at once on a worker. A fifth takes it from a run that has got nowhere for 30 s in one wait, which is then unseated.
The run that has had it longest never loses it. A tester of the fix found, by reading and with a story, that five jobs with longer waits could otherwise take it from each other for ever.

**Tests.** `a_slow_wait_is_outlasted_though_another_job_waits_for_ever`, `one_run_outlasts_a_very_slow_wait…` and `few_runs_are_favoured…`, in `waits.rs`.

**Cost.** Up to four more threads or provers than `--waiting-tasks`, where it was one. A slow flush beside stuck runs still loses its first run. Beside many stuck jobs, it is chance which of them gets a place that has come free.
