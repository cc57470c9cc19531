//! Credit recovery: how allback knows that a job is done or a table is free.
//!
//! An **account** opens with a fixed credit. Whatever must keep it open holds a [`Share`] of that
//! credit. Shares are split and given back, never copied, so when all the credit is back nothing
//! holds the account and it **closes**. This crate does not know what an account stands for: a job
//! is just an object to which every one of its tasks holds a reference.
//!
//! Each bank keeps one [`Ledger`]. It has no sockets, threads or clocks.
//!
//! ```
//! use allback_credit::{BankId, Ledger};
//!
//! let mut ledger = Ledger::new(BankId::FIRST, u32::MAX);
//! let mut parent = ledger.open();
//! let account = parent.account();
//! let child = ledger.split(&mut parent);
//!
//! ledger.give_back(parent);
//! assert_eq!(ledger.settle(), []);
//! ledger.give_back(child);
//! assert_eq!(ledger.settle(), [account]);
//! ```
//!
//! A share cannot be spent twice:
//!
//! ```compile_fail,E0382
//! # use allback_credit::{BankId, Ledger};
//! let mut ledger = Ledger::new(BankId::FIRST, u32::MAX);
//! let share = ledger.open();
//! ledger.give_back(share);
//! ledger.give_back(share);
//! ```

mod account_map;
mod balance;
mod bundle;
mod holdings;
mod ledger;
mod pool;
mod recount;
mod share;

pub use account_map::{AccountKey, AccountMap};
pub use balance::Balance;
pub use bundle::Bundle;
pub use holdings::Holdings;
pub use ledger::{Books, Ledger, Return};
pub use pool::Pool;
pub use recount::{Loss, Recount, Surplus};
pub use share::{AccountId, BankId, Credit, Issuer, Share};

#[cfg(doctest)]
#[doc = include_str!("../../../docs/concepts.md")]
struct Concepts;

/// A hash of this crate's sources. Replicas work together only if theirs are the same.
pub const SOURCE_HASH: u64 = include!(concat!(env!("OUT_DIR"), "/source_hash"));
