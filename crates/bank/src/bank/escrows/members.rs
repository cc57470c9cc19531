//! What any bank does for the members of escrows that it has: it lets them out of firm ones, and tells runs that wait.

use std::collections::BTreeSet;

use allback_credit::Ledger;
use allback_protocol::{EscrowId, WorkerId};
use serde::{Deserialize, Serialize};

use super::{Escrows, Fate};
use crate::bank::exchange::directory::Directory;
use crate::bank::lifecycle::cancelled::Cancelled;
use crate::bank::tasks::task::Task;
use crate::bank::workers::identities::Identities;

/// The workers whose runs wait for one escrow to be firm.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Waiters {
    pub(super) workers: BTreeSet<WorkerId>,
    /// One that holds a member. Without any, the escrow might be paid, and nobody would hear of that.
    pub(super) holder: WorkerId,
}

/// Why a job fails that has needed the fate of an escrow, and did not get it.
pub(crate) fn why_unknown(directory: &Directory, id: EscrowId) -> String {
    match directory.is_lost(id.home()) {
        true => format!("some of its work was lost with bank {}, which was written off", id.home()),
        false => format!("the runtime is at fault: a worker has misused escrow {id}"),
    }
}

impl Escrows {
    /// Takes a task out of its escrow, if that is firm. No worker may have it yet, since that would still name the escrow.
    #[inline]
    pub(crate) fn shed(&self, task: &mut Task, ledger: &mut Ledger) {
        if task.escrow().is_some_and(|id| self.firm.contains(&id)) {
            task.leave_escrow().into_iter().for_each(|share| ledger.give_back(share));
        }
    }

    /// Does the same for the tasks that this entry has delivered, and has those ask again whose wait may be over.
    pub(crate) fn tend(
        &mut self,
        identities: &mut Identities,
        ledger: &mut Ledger,
        cancelled: &Cancelled,
        directory: &Directory,
    ) {
        for identity in identities.live.values_mut() {
            identity.tasks.shed_escrows(|id| self.firm.contains(&id), ledger);
        }
        let mut waiters = std::mem::take(&mut self.waiters);
        let is_over = |&id: &EscrowId, waiters: &mut Waiters| {
            self.fate(id, cancelled, directory) != Fate::Open
                || identities.live.get(&waiters.holder).is_none_or(|it| !it.tasks.has_member_of(id))
        };
        let over = Vec::from_iter(waiters.extract_if(.., is_over));
        for worker in over.into_iter().flat_map(|(_, it)| it.workers) {
            identities.live.entry(worker).and_modify(|it| it.remote_calls.prompt());
        }
        self.waiters = waiters;
    }
}
