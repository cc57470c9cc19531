//! The scheduler: which task runs next, where a new one goes, and when the bank is told.
//!
//! Nothing here can lose a task or count one twice. It sees labels, counts and times, and never a share, a handle or a
//! payload. It only gives advice, which workers and banks follow if that is safe. The simulator shows
//! this by running every check with a [`Policy`] that tosses coins.
//!
//! - A worker asks a [`Policy`], which is [`Soonest`], and [`FairShare`] whose job's turn it is.
//! - Tasks that read large tables are found by [`ReadStats`], and dealt out by [`Spread`].
//! - [`Room`] says when a task can start that needs more than one slot, and [`memory`] how many fit.
//! - A bank's leader evens out queues by [`balance`], and their jobs and priorities by [`mixing`].
//! - Whatever still waits beside an idle slot is sent there by [`pairing`].
//! - It has workers keep a [`reserve`] of slots, so that small jobs start at once.
//! - A bank tells a bad task from a bad worker by each task's [tries](retry) and each worker's [`standing`].
//! - [`tuning`] has all the constants.

pub mod balance;
mod bank_stats;
mod fair_share;
pub mod memory;
pub mod mixing;
mod order;
pub mod pairing;
mod policy;
mod read_stats;
pub mod reserve;
pub mod retry;
mod room;
mod soonest;
mod spread;
pub mod standing;
mod task_stats;
pub mod tuning;

pub use bank_stats::BankStats;
pub use fair_share::FairShare;
pub use policy::{
    Admission, Arrival, Home, News, Outlets, Policy, Prospect, Route, Shed, Situation,
};
pub use read_stats::{Carried, ReadStats};
pub use room::{Elders, Occupancy, Room};
pub use soonest::Soonest;
pub use spread::{Spread, WaitingReaders};
pub use task_stats::TaskStats;

/// A hash of this crate's sources. Replicas work together only if theirs are the same.
pub const SOURCE_HASH: u64 = include!(concat!(env!("OUT_DIR"), "/source_hash"));
