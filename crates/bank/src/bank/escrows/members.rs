//! What any bank does for the members of escrows that it has: it lets them out of firm ones, and tells runs that wait.

use std::collections::BTreeSet;

use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::{EscrowId, WorkerId};
use serde::{Deserialize, Serialize};

use super::Fate;
use crate::Bank;
use crate::bank::task::Task;
use crate::bank::task_report::TaskReport;

/// The workers whose runs wait for one escrow to be firm.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Waiters {
    workers: BTreeSet<WorkerId>,
    /// One that holds a member. Without any, the escrow might be paid, and nobody would hear of that.
    holder: WorkerId,
}

/// Takes a task out of its escrow, if that is firm. No worker may have it yet, since that would still name the escrow.
#[inline]
pub(in crate::bank) fn shed(bank: &mut Bank, task: &mut Task) {
    if task.escrow().is_some_and(|id| bank.escrows.firm.contains(&id)) {
        task.leave_escrow().into_iter().for_each(|share| bank.ledger.give_back(share));
    }
}

/// Does the same for the tasks that this entry has delivered, and has those ask again whose wait may be over.
pub(in crate::bank) fn tend(bank: &mut Bank) {
    let Bank { identities, escrows, ledger, cancelled, directory, .. } = bank;
    for identity in identities.live.values_mut() {
        identity.tasks.shed_escrows(|id| escrows.firm.contains(&id), ledger);
    }
    let mut waiters = std::mem::take(&mut escrows.waiters);
    let is_over = |&id: &EscrowId, waiters: &mut Waiters| {
        escrows.fate(id, cancelled, directory) != Fate::Open
            || identities.live.get(&waiters.holder).is_none_or(|it| !it.tasks.has_member_of(id))
    };
    let over = Vec::from_iter(waiters.extract_if(.., is_over));
    for worker in over.into_iter().flat_map(|(_, it)| it.workers) {
        identities.live.entry(worker).and_modify(|it| it.remote_calls.prompt());
    }
    escrows.waiters = waiters;
}

/// Answers a worker whose run is about to do what cannot be undone.
pub(in crate::bank) fn await_firm(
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
        bank.send_home(TaskReport::failing(job, why_unknown(bank, id)));
        return Err(Refusal::Void);
    }
    let none = || Waiters { workers: BTreeSet::new(), holder };
    bank.escrows.waiters.entry(id).or_insert_with(none).workers.insert(worker);
    Ok(Reply::Later)
}

pub(in crate::bank) fn fail_job(bank: &mut Bank, of: &mut Task, reason: String) {
    let job = bank.ledger.split(&mut of.job);
    bank.send_home(TaskReport::failing(job, reason));
}

/// Why a job fails that has needed the fate of an escrow, and did not get it.
pub(in crate::bank) fn why_unknown(bank: &Bank, id: EscrowId) -> String {
    match bank.directory.is_lost(id.home()) {
        true => format!("some of its work was lost with bank {}, which was written off", id.home()),
        false => format!("the runtime is at fault: a worker has misused escrow {id}"),
    }
}
