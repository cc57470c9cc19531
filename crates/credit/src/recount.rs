//! Finds what went with a lost bank, by comparing the credit that is out with the credit that is left.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};

use crate::ledger::BookId;
use crate::{AccountId, BankId, Credit, Issuer, Ledger, Return, Share};

/// For each account and issuer, how much more credit is out than is held.
///
/// Over all banks and channels at one consistent cut, that is zero. Without a lost bank it is what
/// that bank held, which will never come back, less what it had issued, which has nowhere to go.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recount(pub(crate) BTreeMap<BookId, i128>);

/// What one account has lost. It goes to the account's home, for [`Ledger::write_off`].
#[derive(Debug, Serialize, Deserialize)]
#[must_use = "a dropped loss keeps its account open for ever"]
pub struct Loss {
    account: AccountId,
    /// Stands in for the shares that are gone.
    credit: Vec<Return>,
    /// How many units of the account's own credit were made anew, as pledges for lost banks' notes.
    pledged: u32,
}

/// More of an account's credit is held than ever went out, so some bank was rolled back.
#[derive(Debug)]
pub struct Surplus(pub AccountId);

impl Recount {
    /// Counts credit that a book says is out.
    pub fn count_out(&mut self, (account, issuer, units): Credit) {
        self.add((account, issuer), units as i128);
    }

    /// Counts credit that somebody holds.
    pub fn count_held(&mut self, (account, issuer, units): Credit) {
        self.add((account, issuer), -(units as i128));
    }

    /// Adds what was counted elsewhere.
    pub fn merge(&mut self, other: Recount) {
        other.0.into_iter().for_each(|(book, units)| self.add(book, units));
    }

    /// Whether every book balances.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes out about so many of the books that do not balance: all of an account's, or none.
    pub fn take_part(&mut self, books: usize) -> Recount {
        let mut accounts = self.0.keys().map(|&(account, _)| account).skip(books.saturating_sub(1));
        let end = accounts.next().and_then(|last| accounts.find(|&next| next != last));
        let rest = end.map(|end| self.0.split_off(&(end, Issuer::Account))).unwrap_or_default();
        Recount(std::mem::replace(&mut self.0, rest))
    }

    /// A book that balances is not kept.
    pub(crate) fn add(&mut self, book: BookId, units: i128) {
        match self.0.entry(book) {
            Entry::Occupied(sum) if *sum.get() == -units => _ = sum.remove(),
            Entry::Occupied(mut sum) => *sum.get_mut() += units,
            Entry::Vacant(sum) if units != 0 => _ = sum.insert(units),
            Entry::Vacant(_) => {}
        }
    }

    /// Once everything is counted: gives `successor` books for the credit that the `lost` banks had
    /// issued, and says what each account has lost.
    ///
    /// A lost bank's notes were backed by a pledge that is gone too. If that were only written off,
    /// the account would close while the notes are still held. So the successor takes a new pledge.
    pub fn conclude(self, successor: &mut Ledger, lost: &[BankId]) -> Result<Vec<Loss>, Surplus> {
        let mut losses = BTreeMap::new();
        for ((account, issuer), units) in self.0 {
            let none = Loss { account, credit: Vec::new(), pledged: 0 };
            let loss = losses.entry(account).or_insert(none);
            if units > 0 {
                loss.credit.push(Return::new(account, issuer, units as u128));
            } else if lost.contains(&issuer.bank(account)) && !successor.has_book(account, issuer) {
                let pledge = (issuer != Issuer::Account).then(|| {
                    loss.pledged += 1;
                    Share { account, issuer: Issuer::Account, units: 1 }
                });
                successor.open_book(account, issuer, units.unsigned_abs(), pledge);
            } else {
                return Err(Surplus(account));
            }
        }
        for &account in losses.keys().filter(|account| lost.contains(&account.home())) {
            if !successor.has_book(account, Issuer::Account) {
                // Only notes are left of it. Their new pledges are about to be added.
                successor.open_book(account, Issuer::Account, 0, None);
            }
        }
        Ok(losses.into_values().collect())
    }
}

impl Loss {
    /// The account that it befell.
    pub fn account(&self) -> AccountId {
        self.account
    }

    /// The credit that it will give back.
    pub fn credit_held(&self) -> impl Iterator<Item = Credit> {
        self.credit.iter().map(Return::credit)
    }

    /// The credit that it will add to what is out.
    pub fn credit_out(&self) -> Credit {
        (self.account, Issuer::Account, self.pledged.into())
    }
}

impl Ledger {
    /// Takes a loss off the books, at its account's home. Whatever must not take the account's
    /// closing for a success has to know first.
    ///
    /// It must come before the return of any pledge that [`Recount::conclude`] made with it.
    pub fn write_off(&mut self, Loss { account, credit, pledged }: Loss) -> Result<(), Surplus> {
        let is_sound = |credit: &Return| {
            let (account, issuer, _) = credit.credit();
            !self.keeps(issuer.bank(account)) || self.expects(credit)
        };
        if !self.has_book(account, Issuer::Account) || !credit.iter().all(is_sound) {
            return Err(Surplus(account));
        }
        (0..pledged).for_each(|_| _ = self.take_reserve(account));
        credit.into_iter().for_each(|credit| self.accept(credit));
        Ok(())
    }
}
