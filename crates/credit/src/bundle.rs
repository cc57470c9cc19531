//! Adds up shares that are put away, so that their credit can go home without anyone fetching them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};

use crate::ledger::BookId;
use crate::{AccountId, Credit, Issuer, Ledger, Return, Share};

/// The sum of many shares that are kept encoded somewhere else.
///
/// The credit is in one of two places, never in both: a share is either [taken out](Bundle::remove)
/// before it is used again, or its encoding is thrown away and the bundle [spent](Bundle::spend).
#[derive(Debug, Default, Serialize, Deserialize)]
#[must_use = "a dropped bundle keeps its accounts open for ever"]
pub struct Bundle(BTreeMap<BookId, Sum>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Sum {
    shares: u64,
    units: u128,
}

impl Bundle {
    /// Adds a share that has just been encoded.
    pub fn add(&mut self, Share { account, issuer, units }: Share) {
        let sum = self.0.entry((account, issuer)).or_default();
        (sum.shares, sum.units) = (sum.shares + 1, sum.units + u128::from(units));
    }

    /// Takes out a share that has just been decoded.
    ///
    /// # Panics
    /// If it was not added, or has been taken out before. Its credit would then exist twice.
    pub fn remove(&mut self, share: &Share) {
        let Entry::Occupied(mut entry) = self.0.entry((share.account, share.issuer)) else {
            panic!("a share of {} was never put away", share.account);
        };
        let sum = entry.get_mut();
        sum.units = sum.units.checked_sub(share.units.into()).expect("a share came out twice");
        sum.shares -= 1;
        if sum.shares == 0 {
            assert!(entry.remove().units == 0, "credit of {} was put away and lost", share.account);
        }
    }

    /// Gives back the next of its sums, but for one unit, which is left to the caller.
    pub fn spend(&mut self, ledger: &mut Ledger) -> Option<Share> {
        let ((account, issuer), Sum { units, .. }) = self.0.pop_first()?;
        if units > 1 {
            ledger.accept(Return::new(account, issuer, units - 1));
        }
        Some(Share { account, issuer, units: 1 })
    }

    pub(crate) fn merge(&mut self, more: Bundle) {
        for (book, Sum { shares, units }) in more.0 {
            let sum = self.0.entry(book).or_default();
            (sum.shares, sum.units) = (sum.shares + shares, sum.units + units);
        }
    }

    /// Takes the equal parts of up to `most` shares out of one sum of `account`, and says of how many.
    pub(crate) fn take_part(&mut self, account: AccountId, most: u64) -> Option<(Return, u64)> {
        let first = self.0.range_mut((account, Issuer::Account)..).next();
        let (&(_, issuer), sum) = first.filter(|((of, _), _)| *of == account)?;
        let shares = most.min(sum.shares);
        let units = sum.units * u128::from(shares) / u128::from(sum.shares);
        (sum.shares, sum.units) = (sum.shares - shares, sum.units - units);
        if sum.shares == 0 {
            self.0.remove(&(account, issuer));
        }
        Some((Return::new(account, issuer, units), shares))
    }

    /// How many sums it has: one for each account and issuer.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether it has no credit.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Its sums.
    pub fn credit(&self) -> impl Iterator<Item = Credit> {
        self.0.iter().map(|(&(account, issuer), sum)| (account, issuer, sum.units))
    }

    /// How many shares each of its sums stands for, and of which account.
    pub fn shares(&self) -> impl Iterator<Item = (AccountId, u64)> {
        self.0.iter().map(|(&(account, _), sum)| (account, sum.shares))
    }

    /// How many shares of `account` it stands for.
    pub fn shares_of(&self, account: AccountId) -> u64 {
        let sums = self.0.range((account, Issuer::Account)..);
        sums.take_while(|((of, _), _)| *of == account).map(|(_, sum)| sum.shares).sum()
    }
}
