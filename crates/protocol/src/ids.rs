//! The names of clusters, identities, jobs, scopes, tables and tasks.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{AccountId, BankId};

/// A job is named by its account.
pub type JobId = AccountId;

/// A scope is named by its account.
pub type ScopeId = AccountId;

/// An [escrow](crate::escrow) is named by its account.
pub type EscrowId = AccountId;

/// A table is named by its account, and for its users by the [first](crate::origins) that it had.
pub type TableId = AccountId;

/// Tells one cluster from another. Drawn at random when the first bank is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// The identity of a worker or client at its bank: new at every join, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId {
    /// The bank that it joined.
    pub bank: BankId,
    /// How many had joined that bank before it.
    pub serial: u32,
}

/// Names a task between a worker and its bank, for as long as that worker holds it.
///
/// Each side numbers the tasks that it introduces, so neither has to wait for the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId(u64);

impl WorkerId {
    /// Stands for a client that has asked something of `bank` without having joined it.
    pub const fn reader(bank: BankId) -> Self {
        WorkerId { bank, serial: u32::MAX }
    }
}

impl TaskId {
    /// The `n`th task that the bank delivered to the worker.
    pub const fn delivered(n: u64) -> Self {
        TaskId(n << 1)
    }

    /// The `n`th task that the worker logged and kept for itself.
    pub const fn local(n: u64) -> Self {
        TaskId(n << 1 | 1)
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self == WorkerId::reader(self.bank) {
            true => f.write_str("a client"),
            false => write!(f, "w{}.{}", self.bank, self.serial),
        }
    }
}
