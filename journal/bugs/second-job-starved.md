# A second job never started on a busy cluster

A job's first task waits at its bank until a worker has room, and a search that breeds its own tasks never leaves any.
For the same reason, tasks of high priority stayed on one worker while the rest ran poor ones.

- **Found by** the first end-to-end test of the fair share: the late job got 0% of the time.
- **Fix:** tasks are passed between busy workers too. See [fair-share.md](../fair-share.md).
- **Regression tests:** `crates/cli/tests/end_to_end/scheduling.rs`.
