# A worker that redialed while the log stood still was fenced

**Found by** a review of f82361c.

A hello goes through the log before it is answered. It renewed the worker's lease once, and the pings that followed on that link did not.

- **Fix:** they do.
- **Test:** `a_worker_that_redials_while_the_log_stands_still_is_not_fenced` in `crates/bank/tests/waiting_callers.rs`.
- **Cost:** none.
