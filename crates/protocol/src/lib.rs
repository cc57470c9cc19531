//! The ids and messages that allback's nodes exchange, and how they are encoded.

pub mod codec;
mod ids;
pub mod link;
pub mod tables;

pub use allback_credit::{AccountId, BankId};
pub use ids::{ClusterId, JobId, TableId, TaskId, WorkerId};

/// Nodes talk only to nodes with the same version. Raise it whenever a message changes.
pub const VERSION: u32 = 1;
