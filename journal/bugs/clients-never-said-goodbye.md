# Every `submit --wait` ended as a fence

A client left when its last clone was dropped. The threads that follow a job hold clones, and so does any call that Ctrl-C abandons, so
the process ended first. Its lease ran out 2.5 s later, and counted in the metric that operators are told to alert on.

- **Found by** an outside check that read the metric.
- **Fix:** `Client::leave` does not depend on clones. Every command that has an identity calls it however it ends, and Python does at
  `close` and at exit. A library cannot catch a Rust program's Ctrl-C, nor anything a SIGKILL, so a client's fence is now only an event.
- **Regression tests:** `crates/cli/tests/end_to_end/goodbyes.rs`, and `test_a_client_that_is_never_closed_still_leaves`.
