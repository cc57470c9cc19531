//! A worker's scheduler: which task runs next, where a new one goes, and when the bank is told.
//!
//! Nothing here can break a promise. A [`Policy`] sees labels, counts and times, and never a share, a
//! handle or a payload. It only gives advice, which the worker follows if that is safe. The simulator
//! shows this by running every check with a policy that tosses coins.
//!
//! [`Soonest`] is the policy that workers use, and [`tuning`] has all of its constants.

mod bank_stats;
mod fair_share;
mod habits;
pub mod mixing;
mod policy;
mod soonest;
mod spread;
mod task_stats;
pub mod tuning;

pub use bank_stats::BankStats;
pub use fair_share::FairShare;
pub use habits::{Carried, Habits};
pub use policy::{Admission, Home, News, Outlets, Policy, Prospect, Route, Situation};
pub use soonest::Soonest;
pub use spread::{Backlog, Spread};
pub use task_stats::TaskStats;
