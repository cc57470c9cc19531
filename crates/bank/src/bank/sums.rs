//! Counts and returned credit for other banks, added up until they are sent.
//!
//! For a bank that cannot be reached they go on adding up. In its outbox they would come no sooner, and
//! would pile up for as long as their job runs. Here each account takes the same room however long that is.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use allback_credit::{Credit, Issuer, Ledger, Return, Share};
use allback_protocol::{AccountId, BankId};
use serde::{Deserialize, Serialize};

use super::channel::Item;
use super::task_report::TaskReport;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Sums {
    /// None of these is empty.
    by_bank: BTreeMap<BankId, Owed>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Owed {
    counts: BTreeMap<AccountId, TaskReport>,
    returns: BTreeMap<(AccountId, Issuer), Return>,
}

impl Sums {
    /// Takes a report that has nothing but counts.
    pub fn add_counts(&mut self, report: TaskReport, ledger: &mut Ledger) {
        let account = report.share.account();
        match self.by_bank.entry(account.home()).or_default().counts.entry(account) {
            Entry::Vacant(entry) => _ = entry.insert(report),
            Entry::Occupied(mut sum) => {
                sum.get_mut().marks += report.marks;
                sum.get_mut().tally.merge(report.tally);
                sum.get_mut().counters.merge(&report.counters);
                sum.get_mut().has_overflowed |= report.has_overflowed;
                report.discard(ledger);
            }
        }
    }

    /// Takes credit that cannot go to its issuer for now.
    pub fn add_return(&mut self, credit: Return) {
        let (account, issuer, _) = credit.credit();
        let owed = self.by_bank.entry(issuer.bank(account)).or_default();
        match owed.returns.entry((account, issuer)) {
            Entry::Vacant(entry) => _ = entry.insert(credit),
            Entry::Occupied(mut sum) => sum.get_mut().add(credit),
        }
    }

    /// The banks for which something waits.
    pub fn banks(&self) -> impl Iterator<Item = BankId> {
        self.by_bank.keys().copied()
    }

    /// Gives up all that waits for `bank`.
    pub fn take(&mut self, bank: BankId) -> impl Iterator<Item = Item> + use<> {
        let Owed { counts, returns } = self.by_bank.remove(&bank).unwrap_or_default();
        let counts = counts.into_values().map(|report| Item::TaskReport(Box::new(report)));
        counts.chain(returns.into_values().map(Item::Return))
    }

    /// All the credit here, with the bank that it is for.
    pub fn credit(&self) -> impl Iterator<Item = (BankId, Credit)> {
        self.by_bank.iter().flat_map(|(&bank, owed)| {
            let shares = owed.counts.values().flat_map(TaskReport::shares).map(Share::credit);
            shares.chain(owed.returns.values().map(Return::credit)).map(move |it| (bank, it))
        })
    }
}
