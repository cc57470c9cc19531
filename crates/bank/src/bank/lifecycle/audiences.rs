//! Which banks must hear that a scope is cancelled, and later that it is over.
//!
//! A search may cancel thousands of scopes a second. If every bank logged each of those, more banks would not help it.
//! So a scope's home keeps its **audience**: the banks to which any member has been sent. A bank that sends a member
//! to a third one tells the home.
//!
//! A bank that is left out only runs its members to no purpose. They keep their credit, so nothing closes early.

use std::collections::BTreeSet;

use allback_protocol::message::Lane;
use allback_protocol::{BankId, ScopeId};
use serde::{Deserialize, Serialize};

use super::cancelled::Cancelled;
use crate::bank::accounts::scopes::Scopes;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Audiences {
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

    /// Brings the audiences up to date with the membership, and with where this entry has sent members.
    pub fn extend(
        &mut self,
        next: ScopeId,
        scopes: &Scopes,
        cancelled: &Cancelled,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        let version = directory.membership().version;
        if self.since.is_none_or(|(known, _)| known != version) {
            self.since = Some((version, next));
            for &scope in cancelled.accounts().iter().filter(|&&it| scopes.contains(it)) {
                self.tell(scope, &Item::Cancel(scope), directory, channels);
            }
        }
        for (scope, bank) in channels.take_spread() {
            if scope.home() == directory.own() {
                self.add(scope, bank, scopes, cancelled, directory, channels);
            } else if scope.home() != bank {
                channels.with(scope.home()).push(Lane::Credit, &Item::Spread(scope, bank));
            }
        }
    }

    pub fn is_every_bank(&self, scope: ScopeId, directory: &Directory) -> bool {
        let is_later = |(_, first): (_, ScopeId)| first.home() == scope.home() && first <= scope;
        !self.since.is_some_and(is_later) || directory.removal(scope.home()).is_some()
    }

    /// Members have been sent to `bank`, perhaps after the others heard of a cancellation.
    pub fn add(
        &mut self,
        scope: ScopeId,
        bank: BankId,
        scopes: &Scopes,
        cancelled: &Cancelled,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        let is_new = scopes.contains(scope)
            && !self.is_every_bank(scope, directory)
            && self.banks.insert((scope, bank));
        if is_new && cancelled.contains(&scope) {
            channels.with(bank).push(Lane::Credit, &Item::Cancel(scope));
            channels.is_credit_urgent = true;
        }
    }

    pub fn tell(
        &self,
        scope: ScopeId,
        item: &Item,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        let tell = |bank| channels.with(bank).push(Lane::Credit, item);
        if self.is_every_bank(scope, directory) {
            return directory.others().for_each(tell);
        }
        let banks = self.banks.range(entries_of(scope)).map(|&(_, bank)| bank);
        banks.filter(|&bank| bank != directory.own()).for_each(tell);
    }

    pub fn forget(&mut self, scope: ScopeId) {
        self.banks.extract_if(entries_of(scope), |_| true).for_each(drop);
    }

    /// The scope has closed, so none of its tasks can come any more.
    pub(crate) fn close(
        &mut self,
        scope: ScopeId,
        cancelled: &mut Cancelled,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        if cancelled.remove(&scope) {
            self.tell(scope, &Item::Forget(scope), directory, channels);
        }
        self.forget(scope);
    }
}

fn entries_of(scope: ScopeId) -> std::ops::RangeInclusive<(ScopeId, BankId)> {
    (scope, BankId(0))..=(scope, BankId(u16::MAX))
}
