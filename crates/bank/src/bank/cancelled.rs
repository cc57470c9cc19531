//! The jobs and scopes that are ending early and the escrows that are void, wherever their home is, and what is left to drop of them.
//!
//! Whenever tasks of one may wait here, it is due to be swept.

use std::collections::BTreeSet;

use allback_protocol::AccountId;
use allback_protocol::task::Label;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cancelled {
    accounts: BTreeSet<AccountId>,
    unswept: BTreeSet<AccountId>,
    /// Whether the channels may have cancelled tasks that have not set out. One search finds those of all.
    has_members: bool,
    /// Those that were added in this entry, of which workers have yet to hear.
    news: BTreeSet<AccountId>,
}

impl Cancelled {
    pub fn accounts(&self) -> &BTreeSet<AccountId> {
        &self.accounts
    }

    pub fn contains(&self, account: &AccountId) -> bool {
        self.accounts.contains(account)
    }

    /// Whether the job or the scope of such a task is cancelled, or its escrow is void.
    pub fn covers(&self, label: &Label) -> bool {
        !self.accounts.is_empty() && label.accounts().any(|account| self.contains(&account))
    }

    pub(super) fn add(&mut self, account: AccountId) {
        self.accounts.insert(account);
        self.news.insert(account);
        self.sweep_again(account);
    }

    /// The account has closed. Says whether it was cancelled.
    pub(super) fn remove(&mut self, account: &AccountId) -> bool {
        self.news.remove(account);
        self.accounts.remove(account)
    }

    pub(super) fn retain(&mut self, keep: impl FnMut(&AccountId) -> bool) {
        self.accounts.retain(keep);
    }

    /// More of the account's tasks wait here, or not all were dropped.
    pub(super) fn sweep_again(&mut self, account: AccountId) {
        if self.contains(&account) {
            self.unswept.insert(account);
            self.has_members = true;
        }
    }

    /// An older release left the members of void escrows in the queues.
    pub(super) fn sweep_those(&mut self, has_members: impl Fn(AccountId) -> bool) {
        self.unswept.extend(self.accounts.iter().filter(|&&it| has_members(it)));
    }

    pub(super) fn needs_sweeping(&self) -> bool {
        !self.unswept.is_empty() || self.has_members
    }

    pub(super) fn next_to_sweep(&mut self) -> Option<AccountId> {
        self.unswept.pop_last()
    }

    /// Notes that the channels have no cancelled tasks left.
    pub(super) fn swept_channels(&mut self) {
        self.has_members = false;
    }

    pub(super) fn take_news(&mut self) -> Option<BTreeSet<AccountId>> {
        (!self.news.is_empty()).then(|| std::mem::take(&mut self.news))
    }
}

#[test]
fn only_a_cancelled_account_is_swept_again() {
    let (mut cancelled, scope) =
        (Cancelled::default(), AccountId::new(allback_protocol::BankId(1), 0));
    cancelled.sweep_again(scope);
    assert!(!cancelled.needs_sweeping());
    cancelled.add(scope);
    for _ in 0..2 {
        assert_eq!(cancelled.next_to_sweep(), Some(scope));
        cancelled.swept_channels();
        assert!(!cancelled.needs_sweeping());
        cancelled.sweep_again(scope);
    }
}
