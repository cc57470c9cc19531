//! Which banks must hear that a scope is cancelled, and later that it is over.
//!
//! A search may cancel thousands of scopes a second. If every bank logged each of those, more banks would not help it.
//! So a scope's home keeps its **audience**: the banks to which any member has been sent. A bank that sends a member
//! to a third one tells the home.
//!
//! A bank that is left out only runs its members to no purpose. They keep their credit, so nothing closes early.

use std::collections::BTreeSet;

use allback_protocol::{BankId, ScopeId};
use serde::{Deserialize, Serialize};

use super::directory::Directory;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Audiences {
    banks: BTreeSet<(ScopeId, BankId)>,
    /// The version of the membership, and the first account that was opened under it.
    ///
    /// A lost bank may not have said where it sent members, and a retiring one hands over scopes without their audiences.
    /// So the audience of any older scope is every bank.
    since: Option<(u64, ScopeId)>,
}

impl Audiences {
    pub fn len(&self) -> usize {
        self.banks.len()
    }

    /// Takes note of the membership. If that has changed, all scopes before the `next` are for every bank, and it says so.
    pub fn widen(&mut self, directory: &Directory, next: ScopeId) -> bool {
        let version = directory.membership().version;
        let has_changed = self.since.is_none_or(|(known, _)| known != version);
        if has_changed {
            self.since = Some((version, next));
        }
        has_changed
    }

    pub fn is_every_bank(&self, scope: ScopeId, directory: &Directory) -> bool {
        let is_later = |(_, first): (_, ScopeId)| first.home() == scope.home() && first <= scope;
        !self.since.is_some_and(is_later) || directory.removal(scope.home()).is_some()
    }

    /// Says whether `bank` is new to the audience.
    pub fn add(&mut self, scope: ScopeId, bank: BankId, directory: &Directory) -> bool {
        !self.is_every_bank(scope, directory) && self.banks.insert((scope, bank))
    }

    /// It may include this bank.
    pub fn of(&self, scope: ScopeId, directory: &Directory) -> Vec<BankId> {
        if self.is_every_bank(scope, directory) {
            return directory.ids().collect();
        }
        self.banks.range(entries_of(scope)).map(|&(_, bank)| bank).collect()
    }

    pub fn forget(&mut self, scope: ScopeId) {
        self.banks.extract_if(entries_of(scope), |_| true).for_each(drop);
    }
}

fn entries_of(scope: ScopeId) -> std::ops::RangeInclusive<(ScopeId, BankId)> {
    (scope, BankId(0))..=(scope, BankId(u16::MAX))
}
