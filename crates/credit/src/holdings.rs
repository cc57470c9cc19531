//! Keeps the credit of many holders together, so that all of it can go home in one step.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Bundle, Ledger, Share};

/// For each account, the sum of its holders' shares and how many holders there are.
///
/// A holder [puts in](Holdings::add) its share and keeps only the account's id. It later [takes](Holdings::take) an
/// equal part of the sum. Each has brought at least one unit, so there is always one for each.
///
/// ```
/// use allback_credit::{BankId, Holdings, Ledger};
///
/// let (mut ledger, mut holdings) = (Ledger::new(BankId::FIRST, 64), Holdings::default());
/// let mut share = ledger.open();
/// let account = share.account();
/// (0..1000).for_each(|_| holdings.add(ledger.split(&mut share)));
/// ledger.give_back(share);
///
/// let last = holdings.take(account).unwrap();
/// assert_eq!(holdings.give_back(account, u64::MAX, &mut ledger), 999);
/// assert!(holdings.take(account).is_none() && ledger.settle().is_empty());
/// ledger.give_back(last);
/// assert_eq!(ledger.settle(), [account]);
/// ```
#[derive(Debug, Default, Serialize, Deserialize)]
#[must_use = "dropped holdings keep their accounts open for ever"]
pub struct Holdings(Bundle);

impl Holdings {
    /// Takes the share of one more holder.
    pub fn add(&mut self, share: Share) {
        self.0.add(share);
    }

    /// Takes over other holders.
    pub fn merge(&mut self, more: Holdings) {
        self.0.merge(more.0);
    }

    /// Gives one holder of `account` a share of its own again, unless none is left.
    pub fn take(&mut self, account: AccountId) -> Option<Share> {
        let (account, issuer, units) = self.0.take_part(account, 1)?.0.credit();
        Some(Share { account, issuer, units: units.try_into().expect("it is a mean of shares") })
    }

    /// A share for somebody else, if `account` has any holder.
    pub fn split(&mut self, account: AccountId, ledger: &mut Ledger) -> Option<Share> {
        let mut share = self.take(account)?;
        let part = ledger.split(&mut share);
        self.add(share);
        Some(part)
    }

    /// Gives back the credit of up to `most` holders of `account`, and says of how many.
    pub fn give_back(&mut self, account: AccountId, most: u64, ledger: &mut Ledger) -> u64 {
        let mut holders = 0;
        while holders < most
            && let Some((credit, more)) = self.0.take_part(account, most - holders)
        {
            ledger.accept(credit);
            holders += more;
        }
        holders
    }

    /// Whether `account` has any holder.
    pub fn contains(&self, account: AccountId) -> bool {
        self.0.shares_of(account) > 0
    }

    /// Its credit.
    pub fn sums(&self) -> &Bundle {
        &self.0
    }

    /// Gives up all holders.
    pub fn into_sums(self) -> Bundle {
        self.0
    }
}
