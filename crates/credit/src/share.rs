//! A share, and the names of its account and its issuer.

use std::fmt;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// Names a bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BankId(pub u16);

impl BankId {
    /// The bank that keeps the directory of banks, and the names of jobs and pins.
    pub const FIRST: BankId = BankId(0);
}

/// Names an account and its home. Never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(Rust, packed(4))] // Labels and shares have it among fields of four bytes, and would be padded.
pub struct AccountId(NonZeroU64);

impl AccountId {
    /// The lowest serial of a unique account.
    pub(crate) const FIRST_UNIQUE: u64 = 1 << 45;

    /// The account of this `serial` at `home`.
    pub const fn new(home: BankId, serial: u64) -> Self {
        // Counted from one, so that an optional id takes no more room.
        AccountId(NonZeroU64::MIN.saturating_add(serial << 16 | home.0 as u64))
    }

    /// Reads an id as it is displayed: its home and its serial, as in `1.42`.
    pub fn parse(text: &str) -> Option<Self> {
        let (home, serial) = text.split_once('.')?;
        let serial = serial.parse::<u64>().ok().filter(|serial| serial >> 48 == 0)?;
        Some(AccountId::new(BankId(home.parse().ok()?), serial))
    }

    /// The bank where the account was opened, and where it will close.
    pub const fn home(self) -> BankId {
        BankId((self.0.get() - 1) as u16)
    }

    /// Whether it was [opened](crate::Ledger::open_unique) so that no other cluster has it. Tables of earlier releases were not.
    pub const fn is_unique(self) -> bool {
        self.serial() >= Self::FIRST_UNIQUE
    }

    /// Tells it from the other accounts of its home.
    pub const fn serial(self) -> u64 {
        (self.0.get() - 1) >> 16
    }
}

/// Whom a share must be given back to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Issuer {
    /// The share is part of the credit that the account opened with.
    Account,
    /// The share is part of a note that this bank issued against its pledge.
    Bank(BankId),
}

impl Issuer {
    /// The bank that counts this issuer's credit for `account`.
    pub fn bank(self, account: AccountId) -> BankId {
        match self {
            Issuer::Account => account.home(),
            Issuer::Bank(bank) => bank,
        }
    }
}

/// Part of an account's credit. While it exists, the account stays open.
///
/// It is neither `Copy` nor `Clone`, and has the same size however often it was split.
#[derive(Debug, Serialize, Deserialize)]
#[must_use = "a dropped share keeps its account open for ever"]
pub struct Share {
    pub(crate) account: AccountId,
    pub(crate) issuer: Issuer,
    pub(crate) units: u32,
}

/// So many units of one issuer's credit for one account. It only describes credit, and is none.
pub type Credit = (AccountId, Issuer, u128);

impl Share {
    /// The account that this share keeps open.
    pub fn account(&self) -> AccountId {
        self.account
    }

    /// Whom it goes back to.
    pub fn issuer(&self) -> Issuer {
        self.issuer
    }

    /// How much credit it is: at least one unit.
    pub fn units(&self) -> u32 {
        self.units
    }

    /// Whose credit this is, and how much.
    pub fn credit(&self) -> Credit {
        (self.account, self.issuer, self.units.into())
    }
}

impl fmt::Display for BankId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.home(), self.serial())
    }
}

impl fmt::Debug for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
