//! Decides whether a task that is given up, or has met a lost table, sends its job back.
//!
//! The task may have read a table that was written off, and only its own code knows. So the job goes back if anything has
//! been written off since its tables were made. If the fault is the task's, it will fail again.
//! A run that has met a lost table is proof of a loss, so its job fails if it cannot go back for that.
//!
//! Only the job's home knows that it is protected, and only the first bank is sure to know of every write-off. So a report
//! with a **doubt** visits both. Its share keeps the job from ending or being cut meanwhile.

use allback_protocol::membership::WriteOffs;
use allback_protocol::message::Lane;
use allback_protocol::status::Verdict;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use crate::Bank;
use crate::bank::channel::Item;
use crate::bank::jobs::Job;
use crate::bank::task::Task;
use crate::bank::task_report::TaskReport;

/// What a report says of such a task.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Doubt {
    Raised,
    /// It has passed the first bank, which knew of these.
    Dated(WriteOffs),
    /// A run has met a lost table. It gets its date in the same way.
    Met(Option<WriteOffs>),
}

/// Tells its job's home of a task that is replaced or parked. The task itself does not wait for that.
pub(in crate::bank) fn raise(bank: &mut Bank, task: &mut Task) {
    if !task.is_cleanup() {
        let escrow = task.escrow_for(task.job(), &mut bank.ledger);
        let report = TaskReport::empty(bank.ledger.split(&mut task.job));
        bank.send_home(TaskReport { escrow, doubt: Some(Doubt::Raised), ..report });
    }
}

/// The same for a run that has met a lost table, and may catch that error and carry on. If no worker here holds a task of
/// its job, it descends from none, and will not count.
pub(in crate::bank) fn raise_for_a_run(bank: &mut Bank, job: JobId) {
    if let Some(share) = bank.share_of_held(job) {
        bank.send_home(TaskReport { doubt: Some(Doubt::Met(None)), ..TaskReport::empty(share) });
    }
}

/// A report passes this bank.
pub(in crate::bank) fn date(bank: &Bank, report: &mut TaskReport) {
    let Some(doubt) = report.doubt.as_mut().filter(|_| bank.id == BankId::FIRST) else { return };
    let latest = bank.directory.membership().write_offs();
    match doubt {
        Doubt::Raised => *doubt = Doubt::Dated(latest),
        Doubt::Met(date) => _ = date.get_or_insert(latest),
        Doubt::Dated(_) => {}
    }
}

/// At its job's home: strands the job if a report calls for that, or has the first bank date it. Gives it back if it is to be filed.
pub(in crate::bank) fn weigh(bank: &mut Bank, report: TaskReport) -> Option<TaskReport> {
    let id = report.share.account();
    match report.doubt {
        Some(Doubt::Dated(latest)) => _ = strand_if_older(bank, id, latest),
        Some(Doubt::Met(Some(latest))) => {
            if !strand_if_older(bank, id, latest) {
                fail_if_protected(bank, id);
            }
        }
        Some(Doubt::Raised | Doubt::Met(None))
            if bank.jobs.get(id).is_some_and(Job::can_go_back) =>
        {
            if !strand_if_in_doubt(bank, id) {
                let item = Item::TaskReport(report.into());
                bank.channels.with(BankId::FIRST).push(Lane::Work, &item);
                return None;
            }
        }
        Some(Doubt::Met(None)) => fail_if_protected(bank, id),
        Some(Doubt::Raised) | None => {}
    }
    Some(report)
}

/// Ends a job that cannot go back for the lost table that a run has met. That run may have taken the error for an answer.
fn fail_if_protected(bank: &mut Bank, id: JobId) {
    let Some(job) = bank.jobs.get(id).filter(|it| it.may_rewind()) else { return };
    let why = match job.can_go_back() {
        true => "before the job began or last went back, so a worker may have kept it",
        false => "and the job has no backup",
    };
    let reason = format!("a task used a table that was written off {why}");
    bank.end_early(id, Verdict::Failed { reason });
}

/// Strands a job that has failed at something, if it can go back and this bank knows of a write-off that may be the cause.
pub(in crate::bank) fn strand_if_in_doubt(bank: &mut Bank, id: JobId) -> bool {
    strand_if_older(bank, id, bank.directory.membership().write_offs())
}

fn strand_if_older(bank: &mut Bank, id: JobId, latest: WriteOffs) -> bool {
    let protection = bank.jobs.get(id).and_then(Job::protection);
    protection.is_some_and(|it| it.began_in.is_before(latest)) && super::strand(bank, id)
}
