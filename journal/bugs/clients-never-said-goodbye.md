# Every `submit --wait` ended as a fence

A client left when its last clone was dropped. The threads that follow a job hold clones, and so does any call that Ctrl-C abandons, so
the process ended first. Its lease ran out 2.5 s later, and counted in the metric that operators are told to alert on.

- **Found by** an outside check that read the metric.
- **Fix:** `Client::leave` does not depend on clones. Every command that has an identity calls it however it ends, and Python does at
  `close` and at exit. A library cannot catch a Rust program's Ctrl-C, nor anything a SIGKILL, so a client's fence is now only an event.
- **Regression tests:** `crates/cli/tests/end_to_end/goodbyes.rs`, and `test_a_client_that_is_never_closed_still_leaves`.

## A client that had moved

In the outside check's `floods-outage-late`, a healthy client was often fenced 2.5 s after the first bank came back. We took that for an overloaded leader. The client's log showed otherwise: it held no table,
so it had joined the second bank 4 s into the outage, and what was fenced was the identity that it had left behind. No call failed, but the event was a false alarm.

It now goes on calling its old bank, only to leave. To keep driving the old identity would have needed no new code, but would repeat requests whose callers have been told of a fence.
The test is `a_client_that_has_moved_during_an_outage_leaves_its_old_bank_when_that_is_back`.
