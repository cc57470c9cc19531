//! The jobs and scopes that a worker has been told are cancelled.
//!
//! It is only what the current link has said: a new leader says it all again.

use allback_protocol::AccountId;
use allback_protocol::task::Label;

use crate::tasks::is_in;

/// In order.
#[derive(Default)]
pub(crate) struct Cancellations(Vec<AccountId>);

impl Cancellations {
    pub fn add(&mut self, accounts: Vec<AccountId>) {
        self.0.extend(accounts);
        self.0.sort();
    }

    /// These `accounts`, which are in order, have ended, so no more tasks of theirs will come.
    pub fn forget(&mut self, accounts: &[AccountId]) {
        self.0.retain(|account| accounts.binary_search(account).is_err())
    }

    /// Whether a task's job or scope is among them.
    pub fn covers(&self, label: &Label) -> bool {
        is_in(label, &self.0)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
