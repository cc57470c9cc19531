//! Ends an escrow whose scope is cancelled, from inside or from outside.
//!
//! Nobody will need its tables then, so it has nothing left to wait for: its members are dropped, its understudy never runs, and
//! **every report counts, and goes on at once.** So no pen ever has a cancellation that a later one could overtake, and
//! none is lost on its way out through a line. Only an escrow around this one can still undo them.

use allback_protocol::EscrowId;

use super::Escrow;
use crate::Bank;
use crate::bank::channel::Item;
use crate::bank::deferred::Deferred;
use crate::bank::task_report::TaskReport;

/// So many of a pen's reports go on in the same entry. Its cancellation always does, and any others count as late.
const REPORTS_AT_ONCE: usize = 256;

/// Says whether an open escrow is curtailed, and if so empties its pen. It is too late for one that `is_unsound`.
pub(super) fn curtail_if_due(bank: &mut Bank, id: EscrowId, is_unsound: bool) -> bool {
    if !bank.escrows.is_curtailed(id) {
        if is_unsound || !is_scope_ending(bank, &bank.escrows.open[&id]) {
            return false;
        }
        bank.broadcast(&Item::Curtail(id));
        bank.channels.is_credit_urgent = true;
        note_curtailed(bank, id);
    }
    empty_pen(bank, id);
    true
}

pub(in crate::bank) fn note_curtailed(bank: &mut Bank, id: EscrowId) {
    bank.handle_cancel(id);
    bank.escrows.curtailed.insert(id);
}

fn is_scope_ending(bank: &Bank, Escrow { understudy, pen, .. }: &Escrow) -> bool {
    // A scope inside the outer escrow is not cancelled with that, and must be warned that its members are dropped.
    let outer = understudy.escrow().filter(|_| !understudy.has_own_scope());
    understudy.scope().is_some_and(|scope| bank.cancelled.contains(&scope))
        || outer.is_some_and(|outer| bank.escrows.is_curtailed(outer))
        || pen.cancels()
}

fn empty_pen(bank: &mut Bank, id: EscrowId) {
    let Bank { escrows, ledger, .. } = bank;
    let Escrow { understudy, pen, .. } = &mut **escrows.open.get_mut(&id).expect("it is open");
    let (job, pen) = (understudy.job(), std::mem::take(pen));
    escrows.sizes.remove((job, pen.bytes()));
    escrows.held_bytes -= pen.bytes();
    let (mut now, mut later) = (Vec::new(), Vec::new());
    for report in pen.into_reports() {
        let escrow = understudy.escrow_for(report.share.account(), ledger);
        let is_urgent = now.len() < REPORTS_AT_ONCE || report.cancels();
        if is_urgent { &mut now } else { &mut later }.push(TaskReport { escrow, ..report });
    }
    bank.parts.stir(job);
    bank.deferred.add(later.into_iter().map(Deferred::Send));
    now.into_iter().for_each(|report| bank.send_home(report));
}
