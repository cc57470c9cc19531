//! Decides the fate of each escrow, once, and carries it out.

use allback_protocol::EscrowId;
use allback_protocol::message::Lane;
use allback_protocol::task::Place;

use super::{Escrow, Fate, Subject, ahead, curtailing, fail_job, members};
use crate::Bank;
use crate::bank::channel::Item;
use crate::bank::continuations::SCOPE_UNITS;
use crate::bank::deferred::{Budget, Deferred};
use crate::bank::task_report::TaskReport;

/// Looks at the escrows for which something has changed.
pub(in crate::bank) fn review(bank: &mut Bank, budget: &mut Budget) {
    while !budget.is_spent()
        && let Some((subject, id)) = bank.escrows.pop_changed()
    {
        let escrow = bank.escrows.open.get_mut(&id).expect("only an open one watches");
        if let Subject::Account(table) = subject
            && escrow.unsaved.contains(&table)
        {
            match bank.catalog.get(table) {
                Some(record) if record.digest.is_some() => _ = escrow.unsaved.remove(&table),
                None if bank.catalog.has_closed(table) => _ = escrow.unsaved.remove(&table),
                _ => escrow.is_doomed = true,
            }
        }
        let units = escrow.pen.len() + escrow.unsaved.len() + escrow.understudy.tables.len();
        budget.spend(if decide(bank, id) { SCOPE_UNITS + units } else { 1 }, 0);
    }
}

/// Has the home of an escrow [`doom`] it.
pub(in crate::bank) fn ask_to_void(bank: &mut Bank, id: EscrowId) {
    match bank.directory.answers_for(id) {
        true => doom(bank, id),
        false => bank.channels.with(id.home()).push(Lane::Credit, &Item::Doom(id)),
    }
}

/// Has an open escrow made void, unless it can be firm by then.
pub(in crate::bank) fn doom(bank: &mut Bank, id: EscrowId) {
    if let Some(escrow) = bank.escrows.open.get_mut(&id) {
        escrow.is_doomed = true;
        bank.escrows.watchers.insert((Subject::Account(id), id));
        bank.escrows.note_change(Subject::Account(id));
    }
}

/// The same at once, so that it cannot be paid.
pub(in crate::bank) fn revoke(bank: &mut Bank, id: EscrowId) {
    if let Some(escrow) = bank.escrows.open.get_mut(&id) {
        escrow.is_doomed = true;
        decide(bank, id);
    }
}

/// Makes an open escrow firm or void if it is due to be, and says whether it was.
pub(super) fn decide(bank: &mut Bank, id: EscrowId) -> bool {
    let Escrow { understudy, putter, unsaved, is_doomed, .. } = &*bank.escrows.open[&id];
    let is_covered = bank.cancelled.covers(&understudy.label());
    let outer = understudy.escrow().map_or(Fate::Firm, |outer| bank.fate(outer));
    let is_firm = unsaved.is_empty() && outer == Fate::Firm && !is_covered;
    let lacks_putter = !unsaved.is_empty() && !bank.identities.live.contains_key(putter);
    // Such a bank may soon hear no more news of the escrow around this one.
    let is_vacated = bank.removal(bank.id).is_some() && bank.identities.live.is_empty();
    let is_unsound = *is_doomed || lacks_putter || is_vacated || outer == Fate::Lost;
    let (job, is_moot) =
        (understudy.job(), bank.cancelled.contains(&understudy.job()) || outer == Fate::Void);
    let (is_firm, is_void) = match !is_moot && curtailing::curtail_if_due(bank, id, is_unsound) {
        true => (outer == Fate::Firm, false),
        false => (is_firm, is_unsound || is_covered),
    };
    if !is_firm && !is_void {
        return false;
    }
    // Otherwise each save would cost a cut, and the job would stand until the last had ended.
    if !is_void && bank.suspensions.is_frozen(job, bank.clock.now_ms()) {
        bank.escrows.put_off(id, job);
        return false;
    }
    let escrow = bank.escrows.remove(id).expect("it was just seen");
    bank.escrows.decided.insert(id);
    bank.parts.stir(escrow.understudy.job());
    // Escrows in other banks wait for this news, and a line of tasks must not open them more quickly than it travels.
    bank.channels.is_credit_urgent = true;
    if is_firm {
        make_firm(bank, id, escrow)
    } else {
        make_void(bank, id, escrow)
    }
    true
}

fn make_firm(bank: &mut Bank, id: EscrowId, Escrow { understudy, pen, .. }: Escrow) {
    // The members that a curtailed one has dropped must not warn their scope, so their reports must still come this way.
    if !bank.escrows.is_curtailed(id) {
        bank.broadcast(&Item::Firm(id));
        bank.escrows.note_firm(id);
    }
    bank.totals.escrows_firm += 1;
    bank.deferred.add(pen.into_reports().map(Deferred::Send));
    understudy.discard(&mut bank.ledger);
}

fn make_void(bank: &mut Bank, id: EscrowId, Escrow { mut understudy, pen, .. }: Escrow) {
    bank.broadcast(&Item::Cancel(id));
    bank.handle_cancel(id);
    bank.deferred.add(pen.into_reports().map(ahead::undo));
    if bank.cancelled.covers(&understudy.label()) {
        return bank.drop_task(understudy);
    }
    if let Some(outer) = understudy.escrow().filter(|&it| bank.fate(it) == Fate::Lost) {
        let reason = members::why_unknown(bank, outer);
        fail_job(bank, &mut understudy, reason);
        return bank.drop_task(understudy);
    }
    bank.totals.escrows_void += 1;
    understudy.history.get_or_insert_default().is_understudy = true;
    bank.count_requeued(&mut understudy);
    bank.place_here(Place::Anywhere, understudy);
}

/// The account of an escrow of this bank has closed. If that was still open, it is paid.
pub(in crate::bank) fn close(bank: &mut Bank, id: EscrowId) {
    let Some(Escrow { mut understudy, pen, .. }) = bank.escrows.remove(id) else {
        bank.escrows.decided.remove(&id);
        return forget(bank, id);
    };
    if bank.escrows.is_curtailed(id) {
        forget(bank, id);
    }
    bank.parts.stir(understudy.job());
    // A line of escrows is paid a link at a time, so no link may wait for the pace.
    bank.channels.is_credit_urgent |= understudy.escrow().is_some_and(|it| it.home() != bank.id);
    bank.totals.escrows_paid += 1;
    let reports = pen.into_reports().map(|report| {
        let escrow = understudy.escrow_for(report.share.account(), &mut bank.ledger);
        Deferred::Send(TaskReport { escrow, ..report })
    });
    bank.deferred.add(reports);
    understudy.discard(&mut bank.ledger);
}

pub(super) fn forget(bank: &mut Bank, id: EscrowId) {
    bank.escrows.forget(id);
    bank.cancelled.remove(&id);
    bank.broadcast(&Item::Forget(id));
}
