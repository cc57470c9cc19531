//! The bank's part in the sums of [marks](allback_protocol::mark).
//!
//! Workers add and take away nearly all marks, and the bank only carries their sums home. It never takes
//! away the mark of a task that it believes has finished: that belief is what the sums check.
//!
//! The sum of a job or scope that ends early is never looked at, so its tasks can be dropped unread.

use allback_credit::{Ledger, Share};
use allback_protocol::mark::{Mark, RunMarks};

use super::task::Task;
use super::task_report::TaskReport;

/// Why a job must fail, if the credit of `what` is all back and it has this `sum`.
pub(super) fn fault(what: &str, sum: Mark) -> Option<String> {
    (sum != Mark::ZERO).then(|| {
        format!(
            "the runtime is at fault: it has lost a task of {what}, or counted one twice. Do not rely on \
             the job's results. Submit it again, and report this as a bug in allback"
        )
    })
}

/// Adds `marks` to the sum of the job or scope that `share` is of.
pub(super) fn report(share: Share, marks: Mark) -> TaskReport {
    TaskReport { marks, ..TaskReport::empty(share) }
}

/// What `parent` adds to the sums by a flush that is about to be applied. A name counts only once.
pub(super) fn of_flush(
    parent: &mut Task,
    name: u64,
    RunMarks { own, job }: RunMarks,
    ledger: &mut Ledger,
) -> Vec<TaskReport> {
    if parent.history.as_ref().is_some_and(|history| history.flushed.contains(&name)) {
        return Vec::new();
    }
    let mut add = |share: &mut Share, marks| {
        (marks != Mark::ZERO).then(|| report(ledger.split(share), marks))
    };
    let reports = match parent.scope_mut() {
        Some(scope) => [add(scope, own), add(&mut parent.job, job)],
        None => [None, add(&mut parent.job, own + job)],
    };
    reports.into_iter().flatten().collect()
}
