//! Decides the fate of each escrow, once, and carries it out.

use std::collections::BTreeSet;

use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::task::Place;
use allback_protocol::{EscrowId, WorkerId};

use super::members::{Waiters, why_unknown};
use super::{Escrow, Fate, Subject, members};
use crate::Bank;
use crate::bank::accounts::continuations::SCOPE_UNITS;
use crate::bank::accounts::task_report::{Ending, Failure, TaskReport};
use crate::bank::budget::Budget;
use crate::bank::deferred::Deferred;
use crate::bank::exchange::item::Item;
use crate::bank::tasks::task::Task;

/// Looks at the escrows for which something has changed.
pub(crate) fn review(bank: &mut Bank, budget: &mut Budget) {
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

/// The same at once, so that it cannot be paid.
pub(crate) fn revoke(bank: &mut Bank, id: EscrowId) {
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
    let is_vacated = bank.directory.removal(bank.id).is_some() && bank.identities.live.is_empty();
    let is_void = *is_doomed || is_covered || lacks_putter || is_vacated || outer == Fate::Lost;
    if !is_firm && !is_void {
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
    bank.channels.broadcast(&Item::Firm(id), &bank.directory);
    bank.escrows.note_firm(id);
    bank.totals.escrows_firm += 1;
    bank.deferred.add(pen.into_reports().map(Deferred::Send));
    understudy.discard(&mut bank.ledger);
}

fn make_void(bank: &mut Bank, id: EscrowId, Escrow { mut understudy, pen, .. }: Escrow) {
    bank.channels.broadcast(&Item::Cancel(id), &bank.directory);
    bank.handle_cancel(id);
    bank.deferred.add(pen.into_reports().map(Deferred::Undo));
    if bank.cancelled.covers(&understudy.label()) {
        return bank.drop_task(understudy);
    }
    if let Some(outer) = understudy.escrow().filter(|&it| bank.fate(it) == Fate::Lost) {
        let reason = members::why_unknown(&bank.directory, outer);
        fail_job(bank, &mut understudy, reason);
        return bank.drop_task(understudy);
    }
    bank.totals.escrows_void += 1;
    understudy.history.get_or_insert_default().is_understudy = true;
    bank.count_requeued(&mut understudy);
    bank.place_here(Place::Anywhere, understudy);
}

/// The account of an escrow of this bank has closed. If that was still open, it is paid.
pub(crate) fn close(bank: &mut Bank, id: EscrowId) {
    let Some(Escrow { mut understudy, pen, .. }) = bank.escrows.remove(id) else {
        bank.escrows.decided.remove(&id);
        bank.escrows.forget(id);
        bank.cancelled.remove(&id);
        return bank.channels.broadcast(&Item::Forget(id), &bank.directory);
    };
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

/// Takes a report through its escrow, if it has one. Gives it back if it is to go on: to the home of its escrow if it
/// still has that, or else to the home of its job or scope.
pub(crate) fn pass(bank: &mut Bank, mut report: TaskReport) -> Option<TaskReport> {
    let Some(share) = report.escrow.take() else { return Some(report) };
    let (id, fate) = (share.account(), bank.fate(share.account()));
    if fate == Fate::Firm {
        bank.ledger.give_back(share);
        return Some(report);
    }
    // These are true whether or not the run counts.
    report.split_offers(usize::MAX, &mut bank.ledger).into_iter().for_each(|it| bank.send_home(it));
    if report.slot_us > 0 {
        let slot_us = std::mem::take(&mut report.slot_us);
        let cost = TaskReport { slot_us, ..report.sibling(&mut bank.ledger) };
        bank.send_home(cost);
    }
    match fate {
        Fate::Void => report.discard(&mut bank.ledger),
        Fate::Open if !bank.directory.answers_for(id) => {
            return Some(TaskReport { escrow: Some(share), ..report });
        }
        Fate::Open if bank.escrows.open.contains_key(&id) => {
            bank.escrows.hold(id, report, &mut bank.ledger, &bank.queues)
        }
        // Nobody can say whether it counts.
        _ => {
            let failure =
                Some(Failure { errors: 0, error: members::why_unknown(&bank.directory, id) });
            let warning = report.sibling(&mut bank.ledger);
            bank.send_home(TaskReport { failure, ending: Some(Ending::Abandoned), ..warning });
            report.discard(&mut bank.ledger);
        }
    }
    bank.ledger.give_back(share);
    None
}

/// Answers a worker whose run is about to do what cannot be undone.
pub(crate) fn await_firm(
    bank: &mut Bank,
    worker: WorkerId,
    id: EscrowId,
) -> Result<Reply, Refusal> {
    let fate = bank.fate(id);
    if fate == Fate::Firm {
        return Ok(Reply::Ok);
    }
    // A run that may count descends from a member that some worker of this bank holds: its own, or its lender.
    let holder = bank.identities.live.iter_mut().find(|(_, it)| it.tasks.has_member_of(id));
    let (&holder, identity) = holder.filter(|_| fate != Fate::Void).ok_or(Refusal::Void)?;
    if fate == Fate::Lost {
        let members = identity.tasks.iter_mut().filter(|(_, task)| task.escrow() == Some(id));
        let (_, task) = members.min_by_key(|&(task, _)| task).ok_or(Refusal::Void)?;
        let job = bank.ledger.split(&mut task.job);
        bank.send_home(TaskReport::failing(job, why_unknown(&bank.directory, id)));
        return Err(Refusal::Void);
    }
    let none = || Waiters { workers: BTreeSet::new(), holder };
    bank.escrows.waiters.entry(id).or_insert_with(none).workers.insert(worker);
    Ok(Reply::Later)
}

pub(crate) fn fail_job(bank: &mut Bank, of: &mut Task, reason: String) {
    let job = bank.ledger.split(&mut of.job);
    bank.send_home(TaskReport::failing(job, reason));
}

impl Bank {
    pub(crate) fn fate(&self, escrow: EscrowId) -> Fate {
        self.escrows.fate(escrow, &self.cancelled, &self.directory)
    }
}
