//! Puts new children into the [scopes](super::scopes) that their parent has opened.

use allback_credit::{Ledger, Share};
use allback_protocol::{JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::task::Task;

/// The scopes whose members are being placed, outermost first, with how many are still to come.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Opening {
    scopes: Vec<(Share, u32)>,
    /// The one job that they all belong to.
    job: Option<JobId>,
}

impl Opening {
    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.scopes.iter().map(|(share, _)| share)
    }

    pub fn is_empty(&self) -> bool {
        self.scopes.is_empty()
    }

    /// So many of the next children are members of a scope that `job` has just opened.
    pub fn begin(&mut self, scope: Share, job: JobId, members: u32, ledger: &mut Ledger) {
        self.job = Some(job);
        if members == 0 { ledger.give_back(scope) } else { self.scopes.push((scope, members)) }
    }

    /// No more members come, whatever their worker said.
    pub fn end(&mut self, ledger: &mut Ledger) {
        self.scopes.drain(..).for_each(|(share, _)| ledger.give_back(share));
    }

    /// The scope that the next so many children of `job` are all members of, if it has more after them.
    pub fn scope_of(&self, job: JobId, children: usize) -> Option<ScopeId> {
        let has_more = self.scopes.iter().all(|&(_, members)| members as usize > children);
        Some(self.scopes.last().filter(|_| has_more && self.job == Some(job))?.0.account())
    }

    /// Passes over those children, and gives one share of that scope for all of them.
    pub fn skip(&mut self, children: usize, ledger: &mut Ledger) -> Option<Share> {
        self.scopes.iter_mut().for_each(|(_, members)| *members -= children as u32);
        self.scopes.last_mut().map(|(scope, _)| ledger.split(scope))
    }

    /// Moves the next child into the innermost scope. A child of another job is never a member, since
    /// its own job would then lose its results.
    pub fn enclose(&mut self, task: &mut Task, ledger: &mut Ledger) {
        if self.job != Some(task.job()) {
            self.end(ledger);
        }
        let Some((scope, members)) = self.scopes.last_mut() else { return };
        let left = task.enter_scope(ledger.split_among(scope, members.saturating_add(1)));
        left.into_iter().for_each(|share| ledger.give_back(share));
        self.scopes.iter_mut().for_each(|(_, members)| *members = members.saturating_sub(1));
        while let Some((share, _)) = self.scopes.pop_if(|(_, members)| *members == 0) {
            ledger.give_back(share);
        }
    }
}
