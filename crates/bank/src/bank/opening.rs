//! Puts new children into the [scopes](super::scopes) and the [escrow](super::escrows) that their parent has opened.

use allback_credit::{Ledger, Share};
use allback_protocol::{JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::task::{Escrowed, Task};

/// The scopes whose members are being placed, outermost first, with how many are still to come.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Opening {
    scopes: Vec<(Share, u32)>,
    /// The one job that they all belong to.
    job: Option<JobId>,
    /// The escrow whose members are being placed. A run opens only one, and those scopes are inside it.
    #[serde(default)]
    escrow: Option<(Share, u32)>,
    /// That of its members.
    #[serde(default)]
    line_weight: u8,
}

impl Opening {
    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.scopes.iter().chain(&self.escrow).map(|(share, _)| share)
    }

    pub fn is_empty(&self) -> bool {
        self.scopes.is_empty() && self.escrow.is_none()
    }

    /// So many of the next children are members of a scope that `job` has just opened.
    pub fn begin(&mut self, scope: Share, job: JobId, members: u32, ledger: &mut Ledger) {
        self.job = Some(job);
        if members == 0 { ledger.give_back(scope) } else { self.scopes.push((scope, members)) }
    }

    /// The same for an escrow. Its understudy was the first child of its run, so all that an earlier run opened is full.
    pub fn begin_escrow(
        &mut self,
        (escrow, line_weight): (Share, u8),
        job: JobId,
        members: u32,
        ledger: &mut Ledger,
    ) {
        self.end(ledger);
        (self.job, self.line_weight) = (Some(job), line_weight);
        if members == 0 { ledger.give_back(escrow) } else { self.escrow = Some((escrow, members)) }
    }

    /// No more members come, whatever their worker said.
    pub fn end(&mut self, ledger: &mut Ledger) {
        self.scopes
            .drain(..)
            .chain(self.escrow.take())
            .for_each(|(share, _)| ledger.give_back(share));
    }

    /// The scope that the next so many children of `job` are all members of, if it has more after them.
    pub fn scope_of(&self, job: JobId, children: usize) -> Option<ScopeId> {
        let mut all = self.scopes.iter().chain(&self.escrow);
        let has_more = all.all(|&(_, members)| members as usize > children);
        Some(self.scopes.last().filter(|_| has_more && self.job == Some(job))?.0.account())
    }

    /// Passes over those children, and gives one share of that scope for all of them.
    pub fn skip(&mut self, children: usize, ledger: &mut Ledger) -> Option<Share> {
        let all = self.scopes.iter_mut().chain(&mut self.escrow);
        all.for_each(|(_, members)| *members -= children as u32);
        self.scopes.last_mut().map(|(scope, _)| ledger.split(scope))
    }

    /// Moves the next child into the escrow and the innermost scope. A child of another job is never a member, since
    /// its own job would then lose its results.
    pub fn enclose(&mut self, task: &mut Task, ledger: &mut Ledger) {
        if self.job != Some(task.job()) {
            self.end(ledger);
        }
        if let Some((escrow, members)) = &mut self.escrow {
            let left = task.enter_escrow(ledger.split_among(escrow, members.saturating_add(1)));
            task.line_weight = self.line_weight;
            *members -= 1;
            let full = self.escrow.take_if(|(_, members)| *members == 0).map(|(share, _)| share);
            left.into_iter().chain(full).for_each(|share| ledger.give_back(share));
        }
        let Some((scope, members)) = self.scopes.last_mut() else { return };
        if task.escrow().is_some() {
            task.escrowed = Escrowed::WithScope;
        }
        let left = task.enter_scope(ledger.split_among(scope, members.saturating_add(1)));
        left.into_iter().for_each(|share| ledger.give_back(share));
        self.scopes.iter_mut().for_each(|(_, members)| *members = members.saturating_sub(1));
        while let Some((share, _)) = self.scopes.pop_if(|(_, members)| *members == 0) {
            ledger.give_back(share);
        }
    }
}
