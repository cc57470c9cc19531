//! The credit of many tasks that are kept encoded, so that they can be dropped without being read.

use std::collections::BTreeSet;

use allback_credit::Bundle;
use allback_protocol::ScopeId;
use serde::{Deserialize, Serialize};

use super::deferred::Deferred;
use super::task::Task;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct TaskSums {
    /// Their shares of scopes, and all their others.
    scopes: Bundle,
    others: Bundle,
    tasks: usize,
    /// How many of them are in a scope.
    members: usize,
}

impl TaskSums {
    /// Adds a task that has just been encoded.
    pub fn add(&mut self, mut task: Task) {
        (self.tasks, self.members) = (self.tasks + 1, self.members + usize::from(task.is_scoped));
        task.leave_scope().into_iter().for_each(|share| self.scopes.add(share));
        task.into_shares().for_each(|share| self.others.add(share));
    }

    /// Takes out a task that has just been decoded.
    pub fn remove(&mut self, task: &Task) {
        let (scope, tables) = task.tables.split_at(task.is_scoped.into());
        (self.tasks, self.members) = (self.tasks - 1, self.members - scope.len());
        scope.iter().for_each(|share| self.scopes.remove(share));
        tables.iter().chain([&task.job]).for_each(|share| self.others.remove(share));
    }

    pub fn is_empty(&self) -> bool {
        self.tasks == 0
    }

    pub fn bundles(&self) -> [&Bundle; 2] {
        [&self.scopes, &self.others]
    }

    pub fn has_members_of(&self, scopes: impl Fn(ScopeId) -> bool) -> bool {
        self.scopes.credit().any(|(scope, ..)| scopes(scope))
    }

    /// How many of the tasks are in one of `scopes`. Either they or the sums may be millions.
    pub fn members_of(&self, scopes: &BTreeSet<ScopeId>) -> usize {
        let members: u64 = if scopes.len() < self.scopes.len() {
            scopes.iter().map(|&scope| self.scopes.shares_of(scope)).sum()
        } else {
            self.scopes.shares().filter(|(scope, _)| scopes.contains(scope)).map(|it| it.1).sum()
        };
        members as usize
    }

    pub fn are_all_members_of(&self, scopes: impl Fn(ScopeId) -> bool) -> bool {
        self.members == self.tasks && self.scopes.credit().all(|(scope, ..)| scopes(scope))
    }

    /// Ends tasks that were accepted, and that their scopes must not take for finished.
    pub fn abandon(self) -> [Deferred; 2] {
        [Deferred::Abandon(self.scopes), Deferred::Spend(self.others)]
    }

    /// Ends tasks that their scopes do not count on.
    pub fn discard(self) -> [Deferred; 2] {
        [self.scopes, self.others].map(Deferred::Spend)
    }
}
