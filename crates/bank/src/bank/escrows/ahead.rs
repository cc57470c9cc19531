//! Sends the results in a full pen ahead to their job's home, where they wait as [early results](crate::bank::early_results).
//!
//! Otherwise all would set out when the last task has ended, and the verdict would wait for the link. On the way they count
//! toward their job's window, as any results do. The pen keeps the report that ends their wait.
//!
//! That must follow them in the same channel. So only an escrow that is in no open one does this, since its fate is decided here.

use allback_protocol::{EscrowId, TaskId, WorkerId};

use super::Fate;
use crate::Bank;
use crate::bank::channel::BATCH_BYTES;
use crate::bank::deferred::Deferred;
use crate::bank::early_results::Early;
use crate::bank::task_report::TaskReport;

/// A pen keeps so much. The slowest link that is no fault needs half a second for it.
const KEPT_BYTES: usize = 1 << 20;

/// Takes the results out of a report that is about to be held, if they are to go ahead. Gives the report that ends their
/// wait, if the pen has none yet.
pub(super) fn send(bank: &mut Bank, id: EscrowId, report: &mut TaskReport) -> Option<TaskReport> {
    let escrow = &bank.escrows.open[&id];
    let job = escrow.understudy.job();
    if report.outputs.is_empty()
        || report.share.account() != job
        || escrow.pen.bytes() + report.results_bytes()
            <= KEPT_BYTES.min(bank.channels.window_bytes())
        || bank.directory.answers_for(job)
        || escrow.understudy.escrow().is_some_and(|outer| bank.fate(outer) != Fate::Firm)
    {
        return None;
    }
    // No worker has this id.
    let run = (WorkerId::reader(bank.id), TaskId::delivered(id.serial()));
    let end = (!escrow.pen.has_sent_ahead()).then(|| TaskReport {
        early: Some(Early::End { run, counts: true }),
        ..report.sibling(&mut bank.ledger)
    });
    for part in report.split_results(BATCH_BYTES, &mut bank.ledger) {
        bank.send_home(TaskReport { early: Some(Early::Results(run)), ..part });
    }
    end
}

/// What becomes of a report in the pen of a void escrow.
pub(super) fn undo(report: TaskReport) -> Deferred {
    match report.early {
        Some(Early::End { run, .. }) => {
            Deferred::Send(TaskReport { early: Some(Early::End { run, counts: false }), ..report })
        }
        _ => Deferred::Undo(report),
    }
}
