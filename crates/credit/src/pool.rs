//! Lets new tasks inherit the credit of finished ones, without a word to its issuer.

use rustc_hash::FxHashMap;

use crate::{AccountId, Ledger, Share};

/// Passes credit from what ended to what began, within one commit.
///
/// First say how many shares of each account are [wanted](Pool::want), then [deposit](Pool::deposit)
/// the shares of what ended, then [withdraw](Pool::withdraw) exactly what was wanted. Credit that
/// nobody wants goes back to its issuer, and the rest is divided evenly.
#[derive(Debug, Default)]
pub struct Pool {
    accounts: FxHashMap<AccountId, Withdrawals>,
}

#[derive(Debug, Default)]
struct Withdrawals {
    holders: u32,
    covered: bool,
    share: Option<Share>,
}

impl Pool {
    /// Notes that one more share of `account` will be withdrawn.
    pub fn want(&mut self, account: AccountId) {
        self.accounts.entry(account).or_default().holders += 1;
    }

    /// Notes that a share of `account` is going to be deposited.
    pub fn cover(&mut self, account: AccountId) {
        if let Some(demand) = self.accounts.get_mut(&account) {
            demand.covered = true;
        }
    }

    /// The accounts that are wanted but not [covered](Pool::cover), in order.
    pub fn uncovered(&self) -> Vec<AccountId> {
        let uncovered = self.accounts.iter().filter(|(_, demand)| !demand.covered);
        let mut accounts: Vec<_> = uncovered.map(|(&account, _)| account).collect();
        accounts.sort_unstable();
        accounts
    }

    /// Adds the share of something that ended.
    pub fn deposit(&mut self, ledger: &mut Ledger, mut share: Share) {
        let Some(demand) = self.accounts.get_mut(&share.account) else {
            return ledger.give_back(share);
        };
        let Some(pooled) = &mut demand.share else {
            demand.share = Some(share);
            return;
        };
        // Credit of two issuers does not add up, so the larger share stays.
        match pooled.units.checked_add(share.units) {
            Some(sum) if pooled.issuer == share.issuer => pooled.units = sum,
            _ => {
                if share.units > pooled.units {
                    std::mem::swap(pooled, &mut share);
                }
                ledger.give_back(share);
            }
        }
    }

    /// Takes the share of something that began.
    ///
    /// # Panics
    /// If it was not wanted, or no share of `account` was deposited.
    pub fn withdraw(&mut self, ledger: &mut Ledger, account: AccountId) -> Share {
        let demand = self.accounts.get_mut(&account).expect("withdrew a share that nobody wanted");
        let holders = demand.holders;
        demand.holders -= 1;
        let share = match holders {
            1 => demand.share.take(),
            _ => demand.share.as_mut().map(|share| ledger.split_among(share, holders)),
        };
        share.expect("withdrew a share that nobody deposited")
    }

    /// Makes the pool ready for the next commit.
    ///
    /// # Panics
    /// If credit is left in it, which would be lost.
    pub fn clear(&mut self) {
        for (account, demand) in self.accounts.drain() {
            assert!(demand.share.is_none(), "credit of {account} was left in the pool");
        }
    }
}
