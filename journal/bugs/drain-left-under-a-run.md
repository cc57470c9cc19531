# A draining worker left under a running task

**Found by** the black-box check, in `loans-processes`.

**How it showed.** A worker got SIGTERM 0.1 s into a borrowed task. That ran again elsewhere 0.2 s later, and the worker left after 4 s, with its own run still going.

**Cause.** Other workers were told only whether a worker takes tasks, which a draining one does no more than a silent one. So an owner took its task back as soon as the return was 50 ms late, and the drain itself made the run an orphan.
Renewals did not keep a draining worker's claims either, so a slow save further up the line had the same effect. And a drain waited for no orphan. The record fits the first of these, but does not name a cause.

**Fix.** Workers hear whether another is silent, and one that only drains has the usual second. Its claims are renewed while it runs a task of them. After a signal it also waits for orphans, whatever has made them, for up to `--drain-timeout`.
It still does not wait for a run that was cancelled or is over its limit, nor for an orphan that had a limit, since those may never return. A prover's orphan is killed as ever.

**Tests.** `a_borrower_that_drains_has_its_usual_time_and_one_that_is_silent_has_none` in `lender.rs`, and in `tasks/speculative.rs` `a_worker_that_drains_keeps_a_claim_for_longer_only_while_it_runs_a_task_of_it` and
`an_orphan_is_known_until_it_returns_or_is_cancelled`. `a_drain_at_a_signal_ends_only_when_its_orphans_have_returned` is in `worker/driver.rs`.

**Cost.** The news of a worker has one more field. An orphan that ignores `is_cancelled` holds up a drain as any other run does.
